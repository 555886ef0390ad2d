//! HTTP, the PostgreSQL wire, Flight SQL and authentication.
