"""The variants that the load submits, and their right answers.

A variant is named by a line such as "lanes LANES=4 STATES=45 max_depth=100": an example, its parameters in
capitals, and its limits, among which are `exhaustive=1` and `trace=first`.
"""
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import RINGCHECK, ROOT
from .history import sha256

EXACT_KEYS = ("verdict", "states", "depth", "levels", "digest", "violation", "method", "parts", "length")
COVERED_KEYS = ("caveats", "coverage", "bounds", "assumptions", "larger_bounds", "done_reached",
                "aborts_reached", "progress_reached")  # These are exact only in a `safe`.
MOST_CALM_LANES_STATES = 2e9
LIMIT_TYPES = {"exhaustive": bool, "trace": str}  # The others are numbers.

SMALL = (
    "lanes LANES=3 STATES=10",
    "lanes LANES=3 STATES=12 REPEAT=1",
    "lanes LANES=3 STATES=30 max_depth=20",
    "credit-ring",
    "credit-ring BATCH=3",
    "fetch-add-tail",
    "fetch-add-tail BUG=BLIND_RETRY",
    "standby-replay BUG=NO_CLOSE",
    "striped-flush BUG=NO_FLUSH",
    "hang-behind-heartbeats",
    "bug-beside-a-long-counter",
    "credit-ring MESSAGES=any",
    "fetch-add-tail RINGS=2 MESSAGES=any",
    "pull-credits BUG=UNWRAPPED_DIFFERENCE MESSAGES=any",
)

# These are also sent with a comment added. They have no trace, which would hold the text.
COMMENTED = ("lanes LANES=3 STATES=10", "credit-ring", "fetch-add-tail")

# No cluster of the campaign's size can finish these. Their steps take hours, or their levels all memory.
ENDLESS = ("slow-step", "wide-choice", "wide-state")

# The calm phase has a large job at any scale, to watch and then to pause.
CALM = "lanes LANES=4 STATES=56 exhaustive=1"

# Safe, but one value of its progress fits in no worker of 300 MiB.
OUTGROWING = "cubes SIDE=12 BULGE=3500"

# The wide night in small: 2 to 8 million states, in levels of up to a quarter of a million, with traces of
# 38 to 394 steps. The lanes have levels of millions, and overflow a group of small workers.
WIDE = (
    "lanes LANES=11 STATES=5 exhaustive=1",
    "lanes LANES=7 STATES=36 REPEAT=1",
    "credit-ring SLOTS=48 WINDOW=24 WORDS=4 MESSAGES=120 BUG=ONE_TOO_MANY",
    "cursor-rewind SLOTS=10 WINDOW=4 MESSAGES=24 BUG=OLD_LINK_OPEN",
    "cursor-rewind SLOTS=10 WINDOW=4 MESSAGES=24 exhaustive=1",
    "nccl-port-failover DELAY=EVERYTHING LATE_CTS=0 SLOTS=3 WINDOW=2 MESSAGES=5",
    "nccl-port-failover DELAY=EVERYTHING LATE_CTS=0 SLOTS=4 WINDOW=2 MESSAGES=6",
    "nccl-port-failover DELAY=EVERYTHING SLOTS=4 WINDOW=2 MESSAGES=6",
    "rsocket-credits BYTES=16 HALF=3 RQ=4 SQ=4 exhaustive=1",
    "standby-replay SLOTS=6 WORDS=3 WINDOW=4 MESSAGES=14 BUG=NO_CLOSE",  # Few states, but costly ones.
    "faa-revoke SLOTS=3 FAULTS=2 MESSAGES=any",
)

# No search ends at these sizes. Induction proves the first two, and must leave the third to random runs.
INDUCED = (
    "credit-ring SLOTS=64 WINDOW=32 MESSAGES=any",
    "fetch-add-tail SLOTS=64 WINDOW=64 MESSAGES=100000",
    "fetch-add-tail SLOTS=64 WINDOW=64 BUG=NO_SETTLE MESSAGES=any",
)

# At these sizes only random runs find the bugs, after 4 to 20 s of one core. A group deals out their seeds.
HUNTED = tuple(f"deep-bugs/{variant} SLOTS=128 MESSAGES=400 trace=first" for variant in (
    "standby-replay WINDOW=160 FAULTS=2 BUG=REUSE_ON_CREDIT",
    "standby-replay WINDOW=128 FAULTS=2 BUG=SAME_SLOT",
    "failback-arm WINDOW=128 SIGNAL=16 LAZY=16 FAULTS=2 BUG=3",
    "lost-wakeup WINDOW=127 BUG=2"))

# A variant whose SLOTS grows, and its sizes. The first breaks at 12 slots, and the last meets its limit.
LADDERS = (
    ("narrow-tail MESSAGES=13", (6, 7, 8, 12, 16)),
    ("cursor-rewind WINDOW=2 MESSAGES=64", (2, 3, 4, 5)),
    ("credit-ring MESSAGES=20 max_states=2000", (2, 4, 8, 12, 16)),
)

# The wide night's files keep their sizes, unlike the examples of the same names.
FOLDERS = ("bench/wide-night", "bench/coupled-night", "tests/cli", "tests/campaign", "examples", "bench")


def large_variants(scale):
    """At scale 1 they have up to ten million states."""
    def side(states, lanes):
        return max(3, round((states * scale) ** (1 / lanes)))

    def messages(at_scale_one):  # Two rings have about the square of one ring's states.
        return max(3, round(2 + (at_scale_one - 2) * scale ** 0.5))

    return (
        f"lanes LANES=4 STATES={side(1e7, 4)} exhaustive=1",
        f"lanes LANES=3 STATES={side(5e6, 3)} exhaustive=1",
        f"lanes LANES=6 STATES={side(4e6, 6)} exhaustive=1",
        f"lanes LANES=4 STATES={side(1e8, 4)} REPEAT=1",
        f"lanes LANES=3 STATES={side(2e7, 3)} REPEAT=1",
        f"lanes LANES=5 STATES={side(1e8, 5)} max_states={round(3e6 * scale)} exhaustive=1",
        f"credit-ring RINGS=2 MESSAGES={messages(8)} exhaustive=1",
        f"striped-flush RINGS=2 MESSAGES={messages(8)} exhaustive=1",
        f"fetch-add-tail RINGS=2 MESSAGES={messages(4)} exhaustive=1",
        "cursor-rewind RINGS=2 SLOTS=4 WINDOW=3 MESSAGES=40",  # By parts.
        "standby-replay RINGS=2 SLOTS=6 WORDS=2 WINDOW=4 FAULTS=2 MESSAGES=16",  # By parts.
        "credit-ring RINGS=2 BATCH=3",
        "faa-revoke SLOTS=2 FAULTS=2 MESSAGES=any",
        "cursor-rewind SLOTS=6 WINDOW=3 BUG=OLD_LINK_OPEN MESSAGES=any",  # An alarm, and then seven lengths.
        "credit-ring RINGS=3 BUG=EARLY_CREDIT" if scale >= 0.5 else "fetch-add-tail RINGS=3 BUG=NO_SETTLE",
        *(["standby-replay RINGS=2 BUG=REUSE_ON_CREDIT"] if scale >= 1 else []),
        *(["standby-replay RINGS=2 BUG=NO_CLOSE"] if scale >= 4 else []),
    )


def long_variants(scale):
    """Their proofs are long. At scale 1 they have up to six million states."""
    def messages(at_scale_one):
        return max(64, round(at_scale_one * scale))

    return (
        f"cursor-rewind SLOTS=6 WINDOW=3 MESSAGES={messages(300)}",
        f"faa-revoke SLOTS=4 WINDOW=1 MESSAGES={messages(200)}",
        f"credit-ring SLOTS=16 WINDOW=8 MESSAGES={messages(4000)}",
    )


def cell_variants(scale):
    """Wide and short proofs, of a few million states."""
    return (f"shared-inbox CLIENTS=2 SLOTS=7 MESSAGES={7 if scale < 1 else 9}",
            f"cursor-rewind SLOTS=20 WINDOW=4 MESSAGES={50 if scale < 1 else 60}")


def handed_over_variants(scale):
    """Their proofs begin by cells. All but the first must then hand over to the search by levels."""
    side = max(16, round(24 * scale ** (1 / 3)))
    return (
        f"cubes SIDE={side}",
        f"cubes SIDE={side} BUG=1",  # A proof that lost any of its last stretch could say `safe`.
        f"cubes SIDE={side} max_states={60 * (side + 1) ** 3}",
        OUTGROWING,
    )


def walked_variants(scale):
    """Their traces have thousands of steps, and no random run finds them."""
    return (f"cubes SIDE={max(8, round(12 * scale ** (1 / 3)))} BUG=1 MESSAGES=128 exhaustive=1",)


def hurried_variants(scale):
    """A limit of a second or so may come before their verdicts, or after."""
    return (*long_variants(scale)[:1], *walked_variants(scale), *large_variants(scale)[2:4],
            "fetch-add-tail BUG=BLIND_RETRY")


def variants_to_answer(options):
    rungs = tuple(f"{variant} SLOTS={size}" for variant, sizes in LADDERS for size in sizes)
    return (SMALL + (large_variants(options.scale) if options.large_users else ())
            + (WIDE if options.wide_users else ())
            + (INDUCED if options.induced_users else ())
            + (HUNTED if options.hunt_users else ())
            + (walked_variants(options.scale) if options.walk_users else ())
            + (hurried_variants(options.scale) if options.hurried_users else ())
            + (long_variants(options.scale) if options.long_users else ())
            + (cell_variants(options.scale) if options.cell_users else ())
            + (handed_over_variants(options.scale) if options.hand_over_users else ())
            + (rungs if options.ladder_users else ()))


def parse(variant):
    """Its file, its parameters and its limits."""
    example, *settings = variant.split()
    pairs = [setting.split("=") for setting in settings]
    file = next(filter(Path.exists, (ROOT / folder / f"{example}.ring" for folder in FOLDERS)))
    return (file, {name: value for name, value in pairs if name.isupper()},
            {name: LIMIT_TYPES.get(name, int)(value) for name, value in pairs if name.islower()})


def command_arguments(variant):
    file, defines, limits = parse(variant)
    return [str(file), *(f"-D{name}={value}" for name, value in defines.items()),
            *(f"--{name.replace('_', '-')}={value}" for name, value in limits.items())]


def api_entry(variant, comment=""):
    file, defines, limits = parse(variant)
    files = [{"name": file.name, "text": file.read_text() + comment}]
    return {"variant": {"files": files, "defines": defines}, **limits}


def lanes_answer(variant):
    """What arithmetic says of a variant of lanes.ring; nothing for any other."""
    file, defines, limits = parse(variant)
    if file.stem != "lanes":
        return {}
    side, levels, verdict = int(defines["STATES"]), [1], "safe"
    for _ in range(int(defines["LANES"])):
        levels = [sum(levels[max(0, depth - side + 1):depth + 1]) for depth in range(len(levels) + side - 1)]
    if "REPEAT" in defines:  # Lane 0 fails in its last step, which makes no state.
        levels, verdict = levels[:side - 1] + [levels[side - 1] - 1], "violation"
    if "max_depth" in limits:
        levels, verdict = levels[:limits["max_depth"] + 1], "incomplete"
    if "max_states" in limits:
        kept = next(count for count in range(len(levels)) if sum(levels[:count]) > limits["max_states"])
        levels, verdict = levels[:kept], "incomplete"
    return {"verdict": verdict, "states": sum(levels), "depth": len(levels) - 1, "levels": levels}


def calm_answer(variant, threads):
    """What `ringcheck check` says, with no cluster and no faults."""
    with tempfile.TemporaryDirectory() as folder:
        trace = Path(folder) / "trace"
        flags = ["--json", "--trace-out", trace, *([f"--workers={threads}"] if threads else [])]
        done = subprocess.run([RINGCHECK, "check", *command_arguments(variant), *flags], capture_output=True,
                              text=True)
        if done.returncode not in (0, 1, 3) or (done.returncode == 3 and " max_" not in variant):
            raise RuntimeError(f"no calm answer for {variant}: {done.stderr or done.stdout}")
        result = json.loads(done.stdout)
        return {**{key: result.get(key) for key in EXACT_KEYS + COVERED_KEYS},
                "trace_sha256": sha256(trace.read_bytes()) if trace.exists() else None}


def answer(variant, threads):
    formula = lanes_answer(variant)
    if formula.get("states", 0) > MOST_CALM_LANES_STATES:
        return formula
    calm = calm_answer(variant, threads)
    if any(calm[key] != value for key, value in formula.items()):
        raise RuntimeError(f"`check` and arithmetic disagree on {variant}: {calm} against {formula}")
    return calm


def build_version():
    return subprocess.run([RINGCHECK, "--version"], capture_output=True, text=True, check=True).stdout.strip()


def find_answers(variants, path=None, threads=None, at_once=1):
    """The answer of each variant. The file at `path` supplies those that it has, and is given the others."""
    stored = {"version": build_version(), "answers": {}}
    if path and Path(path).exists():
        stored = json.loads(Path(path).read_text())
    lacking = [variant for variant in dict.fromkeys(variants) if variant not in stored["answers"]]
    if lacking and stored["version"] != build_version():
        raise RuntimeError(f"{path} lacks {lacking[0]}, and is of another build: {stored['version']}")
    with ThreadPoolExecutor(at_once) as pool:
        for variant, found in zip(lacking, pool.map(lambda variant: answer(variant, threads), lacking)):
            stored["answers"][variant] = found
            if path:
                Path(path).write_text(json.dumps(stored))
    return stored["answers"]
