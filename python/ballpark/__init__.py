"""The client of Ballpark: estimates with honest bounds, until the exact answer lands."""

from ._client import Client, Loaded, Query, query
from ._connection import Error, Interrupted
from ._update import Column, Estimate, State, Update

__all__ = ["Client", "Column", "Error", "Estimate", "Interrupted", "Loaded", "Query", "State", "Update", "query"]
