# `tercet fetch` without `--listen` uploaded to other recipients

- **Found by:** a model that tested the clients.
- **Symptom:** The command sent 10 to 14 MB of a blob of 40 MB, and had no option to limit that.
- **Cause:** A recipient gives its source to the peers that it dials, unless its upload rate is 0.
- **Fix:** Without `--listen`, `fetch` and `call` set that rate.
- **Cost:** Such commands no longer relieve the blob's host.
- **Test:** `crates/tercet-cli/tests/cli/blob.rs`: `fetch_without_listen_offers_its_copy_to_no_peer`.
