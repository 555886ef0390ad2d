# A comment became groups, and a swapped token worked on

OA08. Found by a model tester of the operator's tools, and a review of the code.

**How it showed.** `# contractor, no hr access` after a token opened hr's tables. A token that was replaced with the file's time and length unchanged was still taken. A new file's name was not synced.

**Cause.** Only a line's first word was looked at for `#`. The file was read again only if its time of modification or its length differed.

**Fix.** A comment begins at any word with `#`. The file is known by its inode and its time of change, which no copy can keep. Its folder is synced.

**Test.** `tests/defects/test_present_rights.py`. The sync has no test.

**Cost.** Nothing on a hot path.
