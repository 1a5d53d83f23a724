# A holder looked for a successor at stale addresses for 10 s, or until its token expired

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** A restoration used the addresses from the start of the session, and resolved names again only after a planned stop. It forgot that an address was a NAT's mapping, and
  took no route that appeared later. Every lookup waited for it, whatever its address.
- **Fix:** Every restoration uses the link's last mapping, the first session's addresses and the advertised ones, resolves names during its handshake, and takes new routes.
  A capability waits only for its current handshake, and only if that tries all of that capability's addresses. The wait after a timeout counts from the last copy of the first message.
- **Cost:** More DNS queries while a named host is down: two a second for each holder, and fewer after 32 s.
- **Test:** `rpc/tests/successors.rs`.
