# U14 to U16: loads from a bucket failed for passing causes

**Throttling and hung requests (U16).** The stores' client had 8 retries, whose random pauses need not grow, so it gave up after a few seconds of `503`. Its 30 s for
retries equalled its timeout, so a request that hung was never repeated.

Raising the client's two limits was the first option. But it has one count for all failures, so a mistyped endpoint, or a machine with no credentials, would wait
minutes for its error. Nor does it repeat a listing that stalls after its headers. So the HTTP layer under it waits out busy and silent stores for two minutes, for reads
and writes alike, and failed connections keep their few seconds. S3 reports an upload that hung as a `400` with the code `RequestTimeout`, so that is repeated too.

**A large export** still failed under 100 s of throttling, though loads by the command and by the workers outlasted that. While the command waited for the store it read
nothing, and after 30 s the coordinator dropped it. Writing every export to a temporary file first would need room that exports have not needed. So only
one that has been held up for 15 s does that, for its remaining bytes.

**Renewed credentials (U14).** A profile was read once in a process's life. Making the client again after a refusal would not help an upload in parts or the Delta kernel,
which hold on to theirs. So the profile is read for each request. A request can still outlive its token while it is throttled, so one that is refused is signed again if the profile
has changed. The test checks each signature with botocore. Credentials that have expired and not been renewed fail at once.

**Many deleted rows (U15).** Each deleted row's number was sent as JSON, and ten million exceeded a request's 64 MiB. They are sent as a Roaring bitmap. Scattered deletions
still take a bit for each row of the file, so a long load's parts also end at 24 MiB of description. Having the workers read the vectors would need no limit, but the kernel
does not expose where a vector lies. A repeat under a used load id is sent whole, and can still be refused as too large. It adds nothing twice.

**A backup to a bucket** was never supported, but `s3://lake/b` was taken for a local path, and the command succeeded. It is refused.
