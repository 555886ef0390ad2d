"""Ibis over the PostgreSQL wire, with numbers that keep their places, and NULLs in the order that is asked for.

Ibis's own backend for PostgreSQL casts to a bare NUMERIC before it rounds, or takes a logarithm or a remainder.
There that keeps every place. Here, as in DuckDB, it keeps three.
"""

from typing import Any
from urllib.parse import urlparse

import ibis.expr.operations as ops
import pyarrow as pa
from ibis.backends import postgres
from ibis.backends.sql.compilers.postgres import PostgresCompiler
from ibis.backends.sql.datatypes import _TYPE_MAPPERS, PostgresType
from ibis.backends.sql.dialects import Postgres


class _Ballpark(Postgres):  # type: ignore[misc]
    # sqlglot leaves out NULLS FIRST wherever it believes that to be the default, as it is under PostgreSQL's DESC.
    NULL_ORDERING = "nulls_are_last"


# Ibis finds the types of a table that it creates by the name of the dialect.
_TYPE_MAPPERS[_Ballpark.__name__.lower()] = PostgresType


class _Compiler(PostgresCompiler):  # type: ignore[misc]
    dialect = _Ballpark

    def visit_Round(self, op: Any, *, arg: Any, digits: Any) -> Any:
        # A ROUND that sqlglot knows for one would get the cast from sqlglot.
        return self.cast(self.f.anon.round(arg, digits), op.dtype)

    def visit_Modulus(self, op: Any, *, left: Any, right: Any) -> Any:
        return left % right

    def visit_Log2(self, op: Any, *, arg: Any) -> Any:
        return self.cast(self.f.anon.log2(arg), op.dtype)

    def visit_Log(self, op: Any, *, arg: Any, base: Any) -> Any:
        return self.cast(self.f.ln(arg) if base is None else self.f.anon.log(base, arg), op.dtype)


class Backend(postgres.Backend):  # type: ignore[misc]
    compiler = _Compiler()

    def to_pyarrow_batches(self, expr: Any, /, **options: Any) -> Any:
        """Ibis takes a mean or a quotient of decimals for a decimal. Here it is a double, which Arrow would refuse."""
        table = expr.as_table()
        schema = table.schema()
        # A cast under the column's own name would make an ORDER BY of that column ambiguous.
        columns = {
            f"column #{at}": ops.Cast(table[name], of).to_expr() if of.is_decimal() and of.precision else table[name]
            for at, (name, of) in enumerate(schema.items())
        }
        batches = super().to_pyarrow_batches(table.select(columns), **options)
        return pa.RecordBatchReader.from_batches(schema.to_pyarrow(), (it.rename_columns(schema.names) for it in batches))


def connect(url: str, **options: Any) -> Any:
    """As `ibis.connect("postgres://analyst:TOKEN@host:port/ballpark")`."""
    return Backend()._from_url(urlparse(url), **options)
