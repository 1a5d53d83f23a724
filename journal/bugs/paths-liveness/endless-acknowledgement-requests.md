# A connection that bulk data avoided got empty records without end

**Found by** the protocol simulator.

**Symptom.** Protocol seed 32265 used 60 GB of memory without advancing its clock. A real node would have spun until its
datagrams were acknowledged.

**Cause.** Stream bytes that waited for datagrams armed a request for an acknowledgement on the connection. Its record
let the streams advance, and they armed it again. The earlier fix in [mtu-black-hole](mtu-black-hole.md) had ended
only the loop inside one record.

**Fix.** Only bytes that use the connection arm the request. The simulator now fails a partition whose output does not
end.

**Tests.** `request_one_acknowledgement_on_a_connection_that_bulk_data_avoids`.
