# A healthy recipient almost stopped beside an idle host

- **Found by:** a model that tested groups whose gateways had resumed their saves, or had a slow disk.
- **Cause:** A member could not tell those gateways from ones behind a full link, for which it must spare the host.
- **Fix:** An offer names the pieces that its source will not have soon: its recovered ones, or all that it lacks while it mostly waits for its disk.
  An idle member asks the host for those that all its gateways name.
- **Cost:** One optional field. Such a group can import more than one copy.
- **Test:** `idle_member_of_a_group_asks_the_host_for_the_pieces_that_all_its_gateways_delay`.
