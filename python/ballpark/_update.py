"""One update of a query: as Python values, as a table, and as a notebook shows it."""

from __future__ import annotations

import math
from dataclasses import dataclass
from decimal import Decimal
from functools import cached_property
from html import escape
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

if TYPE_CHECKING:
    import pandas
    import polars

State = Literal["running", "waiting", "exact", "stopped", "cancelled"]

ROWS_SHOWN = 20


class Column(NamedTuple):
    name: str
    type: str


@dataclass(frozen=True)
class Estimate:
    """A bound of None means unbounded."""

    value: float | None
    low: float | None
    high: float | None

    def __str__(self) -> str:
        """With no more digits than the bounds support."""
        value, low, high = self.value, self.low, self.high
        if value is None:
            return "?"
        if not math.isfinite(value):
            return f"~{value} ± ?"
        low, high = (end if end is not None and math.isfinite(end) else None for end in (low, high))
        if low is None:
            return f"~{_at_place(value, _place(value, 2))} ± ?" if high is None else f"≤ {_plain(high)}"
        if high is None:
            return f"≥ {_plain(low)}"
        if low == high:
            return f"{_plain(value)} ± 0"
        # A MAX or a MIN lies at one end of its bounds, and the other end is only what the table's statistics allow.
        if value in (low, high):
            place = _place(high - low, 2)
            unit = 10.0**place
            if value == low:
                return f"≥ {_plain(low)} ≤ {_at_place(math.ceil(high / unit) * unit, place)}"
            return f"≤ {_plain(high)} ≥ {_at_place(math.floor(low / unit) * unit, place)}"
        half_width = max(high - value, value - low)
        place = _place(half_width, 2 if half_width / 10.0 ** _place(half_width, 1) < 3 else 1)
        if value:
            place = max(place, min(_place(value, 6), -2))
        shown, unit = round(value, -place), 10.0**place
        spread = max(math.ceil(max(high - shown, shown - low) / unit - 1e-9), 1) * unit
        return f"{_at_place(shown, place)} ± {_at_place(spread, place)}"


class Update:
    """All that is known of a query at one moment. Each stands alone."""

    def __init__(self, fields: dict[str, Any], confidence: float, always_bounded: bool = False) -> None:
        self._fields = fields
        self._always_bounded = always_bounded
        self.confidence = confidence
        self.query_id: str = fields["query_id"]
        self.state: State = fields["state"]
        self.elapsed_ms: int = fields["elapsed_ms"]
        self.snapshot: int = fields["snapshot"]
        #: The fraction processed of each input, under its alias.
        self.inputs: dict[str, float] = fields["inputs"]
        #: The partitions that hold a waiting query up.
        self.unreachable: list[int] = fields["unreachable"]
        #: How many groups there are so far, of which the rows may be only the first.
        self.groups: int = fields["groups"]
        #: The widest relative half-width among the largest groups, once they all have bounds.
        self.relative_error: float | None = fields["relative_error"]
        self.notice: str | None = fields.get("notice")
        self.columns = [Column(**column) for column in fields["columns"]]
        #: For each column, whether its plain values come from the rows read so far, and may yet change.
        self.provisional: list[bool] = [False] * len(self.columns)
        if self.state != "exact":
            self.provisional = fields.get("provisional", self.provisional)

    @cached_property
    def rows(self) -> list[tuple[Any, ...]]:
        """Each cell is a plain value, or an Estimate."""
        columns = [
            list(map(Estimate, *(part.to_pylist() for part in (values, *bounds))))
            if bounds
            else values.to_pylist()
            for values, bounds in self._arrays()
        ]
        return list(zip(*columns))

    def to_arrow(self) -> pa.Table:
        """Each estimated column `x` is followed by `x_low` and `x_high`.

        An exact answer has them only if it came from `until`, whose columns do not depend on where it stopped.
        They are doubles, unless that would cost an exact column a digit.
        """
        names, arrays = [], []
        for column, (values, bounds), estimable in zip(
            self.columns, self._arrays(), self._fields["estimated"]
        ):
            if estimable and (self._always_bounded or self.state != "exact"):
                if self.state != "exact" or _fit_doubles(values):
                    values = _doubles(values)
                names += [column.name, *self._names_of_bounds(column.name)]
                arrays += [values, *(bounds or [values, values])]
            else:
                names.append(column.name)
                arrays.append(values)
        return pa.table(arrays, names=names)

    def _names_of_bounds(self, name: str) -> list[str]:
        """Both get underscores at their ends until neither is a column of the answer."""
        names, taken = [f"{name}_low", f"{name}_high"], {column.name.lower() for column in self.columns}
        while any(bound.lower() in taken for bound in names):
            names = [f"{bound}_" for bound in names]
        return names

    def to_pandas(self) -> pandas.DataFrame:
        import pandas

        table = self.to_arrow()
        frame: pandas.DataFrame = table.to_pandas()
        # pandas would turn integers with a NULL among them into floats, and lose their last digits.
        for at, column in enumerate(table.columns):
            if column.null_count and pa.types.is_integer(column.type):
                frame.isetitem(at, pandas.array(column.to_pylist()))
        return frame

    def to_polars(self) -> polars.DataFrame:
        import polars

        return polars.DataFrame(self.to_arrow())

    def __repr__(self) -> str:
        return f"<Update {self._verdict()}>"

    def _repr_html_(self) -> str:
        def line(tag: str, cells: Any) -> str:
            return "<tr>" + "".join(f"<{tag}>{escape(_text(cell))}</{tag}>" for cell in cells) + "</tr>"

        first = Update({**self._fields, "rows": self._fields["rows"][:ROWS_SHOWN]}, self.confidence).rows
        names = (it.name + " (so far)" * may_change for it, may_change in zip(self.columns, self.provisional))
        table = line("th", names) + "".join(line("td", row) for row in first)
        more = f"<p>… and {self.groups - len(first):,} more</p>" if self.groups > len(first) else ""
        bars = " &emsp; ".join(
            f"{escape(alias)} <progress value='{read}'></progress> {math.floor(read * 1000) / 10}%"
            for alias, read in self.inputs.items()
        )
        notice = f"<p>{escape(self.notice)}</p>" if self.notice else ""
        return f"<p><b>{self._verdict()}</b></p><p>{bars}</p>{notice}<table>{table}</table>{more}"

    def _verdict(self) -> str:
        if self.state == "exact":
            return "exact"
        if self.state == "waiting":
            return "waiting for a machine"
        word = {"running": "estimating", "stopped": "estimate", "cancelled": "cancelled"}[self.state]
        if self.notice and not self.groups and self.state == "running":
            return "running: no rows until it is exact"
        if self.relative_error is None:
            return f"{word}: not enough data for bounds yet"
        error = math.ceil(self.relative_error * 1e4) / 100
        return f"{word}: largest groups within ±{error:.2f}%, at {self.confidence * 100:g}% confidence"

    def _cancelled(self) -> Update:
        return Update({**self._fields, "state": "cancelled"}, self.confidence)

    def _arrays(self) -> list[tuple[pa.ChunkedArray, list[pa.ChunkedArray]]]:
        """Each column's values, and its two bounds if it has them."""
        arrays, width = self._fields["rows"].columns, len(self.columns)
        sides = [pc.if_else(pc.is_finite(side), side, None) for side in arrays[width:]]
        bounds = {column: sides[2 * at : 2 * at + 2] for at, column in enumerate(self._fields["bounded"])}
        return [
            (_doubles(values), bounds[at]) if at in bounds else (values, [])
            for at, values in enumerate(arrays[:width])
        ]


def _text(cell: Any) -> str:
    return "NULL" if cell is None else _plain(cell) if isinstance(cell, float) else str(cell)


def _plain(value: float) -> str:
    """A double that was rounded or typed has all its digits.

    Any other has the ten that exact answers agree on, or its cents if those are finer.
    """
    digits = 14 if float(f"{value:.14g}") == value else 10
    return f"{value:,.{max(digits, _place(value, 1) + 3) if abs(value) < 1e15 else digits}g}"


def _doubles(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """The nearest ones, which Arrow's own cast of a decimal may miss."""
    readable = values.cast(pa.string()) if pa.types.is_decimal(values.type) else values
    return readable.cast(pa.float64(), safe=False)


def _fit_doubles(values: pa.ChunkedArray) -> bool:
    if not (pa.types.is_decimal(values.type) or pa.types.is_integer(values.type)):
        return True
    return all(Decimal(repr(float(value))) == value for value in values.drop_null().to_pylist())


def _place(value: float, digits: int) -> int:
    """The power of ten of the last of so many significant digits."""
    return math.floor(math.log10(abs(value))) + 1 - digits if value else 0


def _at_place(value: float, place: int) -> str:
    return f"{round(value, -place) + 0.0:,.{max(-place, 0)}f}"
