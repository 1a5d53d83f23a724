# Records of dropped calls broke a published reference

Known from the journal. After 262,144 refused local calls with a gift behind each, a published reference broke with
`BufferedBytesPerPeer`.

**Cause.** The host keeps the record of a drop while the holder has an unsent gift, and a publication is an unsent gift for ever.

**Fix.** Only the gifts that a drop can fail keep its record.

**Test.** `keep_no_record_of_the_dropped_calls_of_a_published_reference`
