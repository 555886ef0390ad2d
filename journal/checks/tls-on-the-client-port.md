# A review of TLS on the client port

Tried against a coordinator with a certificate, by hand.

| Attempt | Outcome |
|---|---|
| HTTP/1 with a good token, and HTTP/2, in the clear | A TLS alert, and nothing else. |
| PostgreSQL in the clear, also after a refused request for GSS | Refused before a password is asked for. |
| A startup message sent in the clear behind the request for TLS | The connection is closed, so nothing can be slipped into a session. |
| TLS 1.1 | Refused. 1.2 and 1.3 work. |
| 4,000 handshakes that never end, of 60 KB each | 462 MiB by way of PostgreSQL, where HTTP's were already [counted](../bugs/s39-strangers-take-memory.md). Both are counted now. |
| PostgreSQL's TLS with no request first | It is taken for HTTP, and gets a 400. Nothing is let in. |

By reading: the terminal client and the Python client check the certificate and the host's name, and have no switch to skip that. A
PostgreSQL cancel is taken in the clear, as most clients send it; it needs the connection's secret key. The certificate is read once, at the start.

## A second review

Another engineer tried these, and found no bug.

| Attempt | Outcome |
|---|---|
| Flight with the right authority, another, and none | Only the first is served. |
| PostgreSQL with `sslmode` of `disable`, `allow`, `prefer`, `require` and `verify-full` | The first is refused. The others end up under TLS. |
| `/healthz`, `/readyz`, `/metrics` and the console in the clear | A TLS alert. |
| A startup message and a password in the clear, behind a request for GSS, or after the consent to TLS | Refused. |
| A second request for TLS, or HTTP, inside PostgreSQL's TLS | The connection is closed. |
| TLS 1.0, ciphers with CBC, no forward secrecy or no encryption, renegotiation, an unknown ALPN | Refused. No early data is offered. |
| A load whose connection is cut before its last marker | No table is made. |
| The terminal client, with another authority or host name | It refuses the certificate. |
| Silence before, during and after a handshake | Closed within 33 s. |
| 4,000 finished handshakes with no token | 287 MiB, nothing in the log, and a client is still served. |
