"""Rules that use the system's tools, so that Bazel needs no network."""

_TOOL_ACTION_COUNT = 600

def _run_command(ctx, name, inputs, command):
    """Declares an action that writes the file `name`. In `command`, $0 is that file and $@ are `inputs`.

    Each start of the command appends a line to the file that `--define start_log=PATH` names.
    """
    output = ctx.actions.declare_file(name)
    command = "echo $0 >> '%s'; %s" % (ctx.var["start_log"], command)
    ctx.actions.run(
        # A program without a path starts with fork(), whose child holds inherited descriptors for longer.
        executable = "sh",
        arguments = ["-ec", command, output.path] + [file.path for file in inputs],
        inputs = inputs,
        outputs = [output],
        env = {"PATH": "/usr/bin:/bin"},
    )
    return output

def _build_program(ctx):
    objects = [
        _run_command(ctx, source.basename + ".o", [source] + ctx.files.hdrs, "cc -O2 -Isources -c $1 -o $0")
        for source in ctx.files.srcs
    ]
    return DefaultInfo(files = depset([_run_command(ctx, ctx.label.name, objects, "cc $@ -lm -o $0")]))

c_program = rule(
    _build_program,
    attrs = {"srcs": attr.label_list(allow_files = True), "hdrs": attr.label_list(allow_files = True)},
)

def _build_graph(ctx):
    large = _run_command(ctx, "large", [], "yes $(seq 1000) | head -c %sM > $0" % ctx.var["large_mib"])
    files = []
    for index in range(int(ctx.var["action_count"])):
        inputs = depset([files[index // divisor] for divisor in (2, 3, 5) if index > 0]).to_list()
        command = "(cat /dev/null $@ | cksum; seq %d %d) > $0" % (index, index + index % 1000)
        files.append(_run_command(ctx, "nodes/%d/%d" % (index // 100, index), inputs, command))

    # These are all ready at once. If the tool cannot start, the pipeline still succeeds, with an empty output.
    tool = _run_command(ctx, "tool", [], "cp /bin/echo $0")
    for index in range(_TOOL_ACTION_COUNT):
        command = "$1 %d | cat > $0; i=0; while [ $i -lt 2000 ]; do i=$((i+1)); done" % index
        files.append(_run_command(ctx, "tool_outputs/%d/%d" % (index // 100, index), [tool], command))

    # The build cannot end while this file exists.
    command = "while [ -e '%s.blocked' ]; do sleep 0.05; done; cksum $@ > $0" % ctx.var["start_log"]
    checksums = _run_command(ctx, "checksums", files + [large], command)

    tree = ctx.actions.declare_directory("tree")
    ctx.actions.run_shell(
        command = "mkdir -p $2/a/b && split -n 3 $1 $2/a/b/ && wc -c < $1 > $2/size",
        arguments = [checksums.path, tree.path],
        inputs = [checksums],
        outputs = [tree],
    )
    return DefaultInfo(files = depset([large, checksums, tree]))

generated_graph = rule(_build_graph, doc = "Its size is set by `--define action_count=N --define large_mib=N`.")
