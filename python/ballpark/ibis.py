"""Ibis over the PostgreSQL wire, with numbers that keep their places, and NULLs in the order that is asked for.

Ibis's own backend for PostgreSQL casts to a bare NUMERIC before it rounds, or takes a logarithm or a remainder.
There that keeps every place. Here, as in DuckDB, it keeps three.
"""

from typing import Any
from urllib.parse import urlparse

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


def connect(url: str, **options: Any) -> Any:
    """As `ibis.connect("postgres://analyst:TOKEN@host:port/ballpark")`."""
    return Backend()._from_url(urlparse(url), **options)
