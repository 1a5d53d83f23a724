# Directed cases of blobs in Python and the command

**Conclusion.** Resumption, signals and full disks behaved as documented. One case gave a wrong answer: a file of `/proc` was hosted as an empty blob.

| Finding | Fix |
|---|---|
| A file that reports a length of 0 but has content was hosted as empty | A file with bytes beyond its length is refused. |
| `save("name/")` transferred the whole blob before it failed | It is refused at the start. |
| A full `TMPDIR` with `--output -`, and a full disk with a small blob, named no file | Both name it. |
| `host_blob(bytearray(...))` complained about a path | It takes `bytearray` and `memoryview`. |

With 1,049 MB between two commands on two shared cores, in `tmpfs`, a fetch took 1.5 to 2.5 s, and one of 100 KB 23 ms. SIGKILL, SIGINT or SIGTERM for the recipient at 80%, and
SIGKILL or SIGTERM for the host, moved 1,053 to 1,058 MB with headers. The signals ended the command within 17 ms.
