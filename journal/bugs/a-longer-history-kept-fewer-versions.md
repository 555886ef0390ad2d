# Raising `--history-seconds` shortened the versions

**How it showed.** With an hour for undos, versions were kept for that hour, and not for a day.

**Found by.** A model that tried the product as a new user, by reading the manual.

**Cause.** Any `--history-seconds` was taken as a wish for deleted rows to go sooner.

**Fix.** Only one that is below its default shortens the versions.

**Test.** A unit test in `node/coordinator.rs`.

**Cost.** Such a cluster keeps deleted rows for a day. `--versions-seconds` gives the old time.
