# Who holds a connection, and for how long

**The problems.** A coordinator that was asked to stop gave its requests 5 s. Ballpark's own clients resume, but
psql and Flight cannot, so a rolling restart failed any longer query of theirs. And all 10,000 connections were open
to anyone: a stranger who took them locked everyone out, and could make each hold 2 MiB. A Flight message was even
decoded before its token was checked.

**One answer to both.** A connection is a stranger until it shows a token, and then a guest (`server/door.rs`).
Strangers displace only strangers. Stopping means taking no more guests and waiting for the present ones, with no
limit of our own: systemd and Kubernetes each have one already, and a second would have to be kept in step.

What was considered, and not built:

- **Closing the port when asked to stop**, as before. A PostgreSQL cancel comes on a new connection, so a query that
  was being waited for could not have been cancelled.
- **Handing a PostgreSQL query to another coordinator.** The socket cannot follow it.
- **A limit for each address.** Two hundred analysts behind one proxy are one address.

What real clients showed:

- The ADBC driver had its rows, and then raised an error anyway: it closes its statement in one more call, on a new
  connection, and the process had gone. That call is now answered for a second after the last guest.
- A PostgreSQL connection that is closed between two queries fails the next query sent on it. Nothing on the server's
  side can prevent that. New connections are refused with 57P03, on which libpq goes on to its next host.

`tests/clients/test_door.py` holds queries of three protocols through a stop, and opens 11,000 silent connections.

## `status` believed in workers that it had not asked

A worker counted as up until a request to it had failed, and a coordinator that did not lead upkeep might never send
one. With a worker paused, the second coordinator said "3 of 3 workers up". `status` now pings every node that is not
already known to be silent.

## A client that is cut off

The independent check cut a coordinator and two workers off from everything else. The client hung up, no packet said
so, and those workers burned 3.8 of their 4 cores until the cut healed: the leases were being renewed.

The coordinator can know, because it writes to the client every 0.7 s and TCP counts its own retries. PostgreSQL and
Flight wrote nothing during a query, and now send a setting's value and a ping. After two unanswered retries:

- **Close the connection** (`TCP_USER_TIMEOUT`): a second of bad Wi-Fi would fail a psql query, and the same timer
  fires on a client that only reads slowly. Not built.
- **Stop polling the query**: rounds would drain, but an exact-only query's stages run on by themselves. Not built.
- **Drop the query's work, and resume it from its bookmark if the client is heard again.** Chosen. The price is that
  what was read is read again, so on a link that keeps failing a long query may never end.

TCP keepalive would have needed no heartbeat, but probes come at most once a second, so one lost packet would have had
to count as a cut. With a socket filter dropping the client's packets just after a heartbeat, two busy workers were
idle within 1.5 s, over HTTP and PostgreSQL, for rounds and for an exact-only query (one run of each).
