# How a state directory detects that it has lost an entry

**Conclusion.** One file, the marker, records how far the log has come: in its name, and in its content together with its own identity. No way to restore
files sets all three back. The marker is durable before each confirmation, and every access goes through the open directory. A rollback of the whole disk
cannot be detected by any design that keeps the other promises.

## Problem

Each kind of backup had gained a rule of its own: an identity for `lock`, then for two more files, then a length in a name. Nine further cases undid
a confirmed revocation or lost an unchanged directory.

## Design

The log has a **position**: its generation and its latest stamp. Both follow from the file's content, also if release 0.4.0 has written it, and neither
ever falls. A start keeps the state ID only if the file has reached the marker.

| A restore | Sets back | Leaves |
|---|---|---|
| Copies to new files | Name and content | Another identity: a birth time, or else a file handle |
| Overwrites in place | Content | The name, so there are two markers, or one that names a longer file |
| Links or moves hard links back | Name | The content, which all links share |

A replacement renames the marker before it renames `state.new`, and a start finishes that step. So no crash leaves a marker that names another file, and
the check needs no exception for one.

Release 0.4.0 ignores the marker's content, and still finds its own identity in `state`. An empty marker means that it has written the directory, which
is then judged by that identity. It renames the marker last, so a marker may also name an older file, if `state` still has its own identity.

## Options that lost

| Option | Why |
|---|---|
| A subdirectory as the marker, since it has no hard links | Release 0.4.0 and scripts remove markers as files. |
| Destroying each replaced `state` | A crash between the rename and that write leaves a valid link for good. |
| The change time | `chown`, and the backup's own `link`, move it. |
| The inode of `state` in the marker's content | After a rollback to 0.4.0 and another upgrade, a later file looks like an earlier one. |
| A new format version | A rollback would have to delete the directory. |
| Refusing every start on a file system without birth times and handles | No reference would survive a restart there. |

## Costs

- An append and a replacement each take four `fsync` calls, instead of one and two. Entries that arrive during one write share the next.
- A node keeps one more descriptor and one more disk block.
- On a file system without birth times whose handles change with each mount, such as some of FUSE, a remount gives a new state ID.
- What release 0.4.0 wrote or reads has only that release's protection.

## A rollback of the disk

Take two runs with the same snapshot of the host's disk. In the first, the host and the giver are killed right after the snapshot. In the second, the giver
first revokes, while the holder is cut off; then both are killed, and the disk is rolled back. The successor's disk and the holder's memory are the same in both runs.
The first must restore the reference, since it survives its host's crash without its giver, and the second must not. So any design needs a witness outside the disk.

| Witness | Why it fails |
|---|---|
| The giver, which repeats its revocations | It may be dead, or arrive after the holder. |
| Other holders, whose tokens have later stamps | There may be none, or they may arrive after the revoked one. |
| A file in memory, such as under `/run` | The snapshot of a machine includes it, and the reboot that a rollback usually needs removes it. |
| A counter in a TPM, or other nodes | Restoration would depend on a service that the host may lack or not reach. |

The same argument holds for a process that confirms an eviction without the directory: its successor sees the disk of a host that was merely down.
