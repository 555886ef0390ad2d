# A review of TLS on the client port

Tried against a coordinator with a certificate, by hand.

| Attempt | Outcome |
|---|---|
| HTTP/1 with a good token, and HTTP/2, in the clear | A TLS alert, and nothing else. |
| PostgreSQL in the clear, also after a refused request for GSS | Refused before a password is asked for. |
| A startup message sent in the clear behind the request for TLS | The connection is closed, so nothing can be slipped into a session. |
| TLS 1.1 | Refused. 1.2 and 1.3 work. |
| 4,000 handshakes that never end, of 60 KB each | 462 MiB by way of PostgreSQL, where HTTP's were already [counted](bug-s39-strangers-take-memory.md). Both are counted now. |
| PostgreSQL's TLS with no request first | It is taken for HTTP, and gets a 400. Nothing is let in. |

By reading: the terminal client and the Python client check the certificate and the host's name, and have no switch to skip that. A
PostgreSQL cancel is taken in the clear, as most clients send it; it needs the connection's secret key. The certificate is read once, at the start.
