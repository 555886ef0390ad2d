"""Python will go through anything: a dict by its keys, a text by its letters, a set in any order. So will Arrow.

These refuse the containers whose items, or whose order, would not be what the caller gave.
"""

import importlib
import sys
from collections.abc import Iterable, Iterator, Mapping
from datetime import datetime, time
from itertools import pairwise
from numbers import Number
from typing import Any

import pyarrow as pa


def require_items(values: Any, what: str, *, in_order: bool) -> None:
    is_mistaken = isinstance(values, (Mapping, str, bytes, bytearray)) or hasattr(type(values), "columns")
    is_shuffled = in_order and isinstance(values, (set, frozenset)) and len(values) > 1
    if is_shuffled or (is_mistaken and any(True for _ in values)):
        raise TypeError(f"{what} cannot be a {type(values).__name__}; give a list of the values")


def to_table(data: Any) -> pa.Table:
    # Another thread may be half-way through importing it, and an import waits for that.
    pandas = importlib.import_module("pandas") if sys.modules.get("pandas") else None
    if pandas is not None and isinstance(data, pandas.DataFrame):
        data = _with_index(data)
        rows = pa.Table.from_pandas(data, preserve_index=False)
    elif isinstance(data, Mapping):
        # Its columns are gone through twice.
        data = {name: list(values) if isinstance(values, Iterator) else values for name, values in data.items()}
        for name, values in data.items():
            require_items(values, f"the column {name!r}", in_order=len(data) > 1)
        if pandas is not None:
            _require_one_order({name: it for name, it in data.items() if isinstance(it, pandas.Series)})
        rows = pa.table(data)
    else:
        return pa.table(data)
    for field, (_, values) in zip(rows.schema, data.items(), strict=True):
        if _has_times(field.type):
            _require_one_kind_of_time(field.name, field.type, _objects_in(values))
    return rows


def _with_index(frame: Any) -> Any:
    """With a column for each level of its index, if any has a name and is not a copy of a column."""
    copies = [name for name in frame.index.names if name is not None and name in frame.columns]
    for name in copies:
        if not frame.index.get_level_values(name).equals(frame.set_index(name).index):
            raise ValueError(f"the index and a column are both named {name!r}, and differ; rename or drop one")
    if all(name is None or name in copies for name in frame.index.names):
        return frame
    return (frame.droplevel(copies) if copies else frame).reset_index()


def _require_one_order(series: dict[str, Any]) -> None:
    """Arrow makes rows by position, and pandas by label."""
    for (first, one), (second, other) in pairwise(series.items()):
        if not one.index.equals(other.index):
            advice = "put them in a DataFrame, or give lists"
            raise ValueError(f"the columns {first!r} and {second!r} differ in their labels; {advice}")


def _has_times(kind: pa.DataType) -> bool:
    if pa.types.is_dictionary(kind):
        return _has_times(kind.value_type)
    return pa.types.is_temporal(kind) or any(_has_times(kind.field(at).type) for at in range(kind.num_fields))


def _objects_in(values: Any) -> Iterable[Any]:
    """The values that have no type but their own. A typed array has none such."""
    dtype = getattr(values, "dtype", None)
    if dtype is None:
        return () if isinstance(values, (pa.Array, pa.ChunkedArray)) else values
    if str(dtype) == "category":
        return _objects_in(dtype.categories)
    if "object" not in str(dtype):
        return ()
    objects: Iterable[Any] = values.dropna() if hasattr(values, "dropna") else values
    return objects


def _require_one_kind_of_time(name: str, kind: pa.DataType, values: Iterable[Any]) -> None:
    """Arrow takes objects for what their first is. It cuts the others to fit, and counts a number from 1970."""
    if pa.types.is_dictionary(kind):
        _require_one_kind_of_time(name, kind.value_type, values)
    elif pa.types.is_list(kind):
        lists = (value for value in values if isinstance(value, Iterable))
        _require_one_kind_of_time(name, kind.value_type, [item for value in lists for item in _objects_in(value)])
    elif pa.types.is_struct(kind):
        for field in kind:
            if _has_times(field.type):
                members = [value.get(field.name) for value in values if isinstance(value, Mapping)]
                _require_one_kind_of_time(name, field.type, members)
    else:
        for value in values:
            if pa.types.is_date(kind) and isinstance(value, datetime):
                raise ValueError(f"the column {name!r} has both dates and times; convert it to one")
            is_span = str(getattr(value, "dtype", "")).startswith("timedelta")
            if isinstance(value, Number) and not is_span:
                raise ValueError(f"the column {name!r} has the number {value} among its times; convert it")
            if getattr(value, "nanosecond", 0) > 0:
                raise ValueError(f"the column {name!r} has nanoseconds, which would be lost; round it first")
            if isinstance(value, time) and value.utcoffset():
                raise ValueError(f"the column {name!r} has a time of day whose zone would be lost; convert it to UTC")
