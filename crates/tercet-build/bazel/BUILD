load(":rules.bzl", "c_program", "generated_graph")

c_program(
    name = "lua",
    srcs = ["main.c"] + glob(["sources/*.c"]),
    hdrs = glob(["sources/*.h"]),
)

generated_graph(name = "generated")

# Bazel would download the constraints of its default platform.
platform(name = "host")
