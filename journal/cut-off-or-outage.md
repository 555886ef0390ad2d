# Telling a cut from an outage

**The problem.** A coordinator that was cut off from the workers said `waiting` until the cut healed, 17 s in one check, while two others could have answered.
Two of our own clients guessed, and moved once after 1.5 s of it. Every other client stayed, and those two stayed after their first minute.

| Option | |
|---|---|
| Have every client move when it waits | It needs every client to know. In a true outage it throws all work away. |
| Pass the query on to another coordinator | In the usual cut, of a whole machine, it cannot reach one. |
| Fall silent, so that clients move as they do after a crash | It breaks the promise of a line a second, and says nothing of why. |
| Count hand-overs in the token, and back off | Clients know a replay by its unchanged token. |
| **Ask the other coordinators, and end the query with a transient error unless they confirm an outage** | The clients' guessing is deleted. |

Silence from another coordinator counts only if most workers are silent too. A coordinator often shares its machine with a worker, so "no worker at all" would not do.
A confirmed outage stands for 3 s, since at its end one coordinator's links come back before another's.

The first version refused loads whenever it reached only a minority. With two machines of four lost, it would have refused loads that could succeed, until repair.
Loads are now sent away only if too few hosts answer for any load.

Exact-only queries that queue behind others never find out that they are held up. They are sent away once the coordinator has found itself isolated.

At `8cd8b4f`, `cut_off` left 108 queries with the coordinator for up to the whole cut.
