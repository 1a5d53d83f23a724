# Ten times the grid, on a fleet

**Conclusion.** Not measured yet.

## Question

One machine holds 19,291 of the 64,301 processes of `tenfold.toml`. Does the full size start, pass its stampede of 50,000, and stay within 1.15 times
the job p99 of plain sockets? Which role limits the call rate?
