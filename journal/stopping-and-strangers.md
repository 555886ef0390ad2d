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
