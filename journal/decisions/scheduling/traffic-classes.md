# Traffic classes

**Conclusion.** A giver names a gift's class in the top 16 bits of its certificate's reference number, so a selection costs no
message and no host state. The host shares its threads and its link among classes by start-time fair queueing.
