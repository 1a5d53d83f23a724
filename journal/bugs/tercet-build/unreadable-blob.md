# A blob that the disk could not read stayed present

Found by a model that tested the build cluster. Every read gave `INTERNAL`, while `FindMissingBlobs` said that the blob existed, so no
client uploaded it again.

**Cause.** The store returned the read error, and its search looked only at the file's size. A corrupt file on a read-only disk did the same.

**Fix.** The store remembers such files and reports them as missing until an upload replaces them. It keeps an unreadable file, because
the error can be temporary. A lack of descriptors or memory remains an error.

**Test.** `unreadable_blob_is_missing_until_it_is_uploaded_again`.
