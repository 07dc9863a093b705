"""What can happen to the data in a node's folder. Each function returns a few words on what it did."""
import contextlib
import os
import re
import shutil
import subprocess

BLOCK_BYTES = 1 << 16


def holds_data(folder):
    """Whether there is more in it than a few headers. Its node may be running."""
    with contextlib.suppress(FileNotFoundError):
        return any(path.stat().st_size > BLOCK_BYTES for path in folder.iterdir())
    return False


def written_bytes(path):
    """The length of a file, less the blocks of zeros at its end that etcd sets aside."""
    with open(path, "rb") as file:
        for start in reversed(range(0, path.stat().st_size, BLOCK_BYTES)):
            file.seek(start)
            if block := file.read(BLOCK_BYTES).rstrip(b"\0"):
                return start + len(block)
    return 0


def some_files(folder, dice):
    """At least one of the files that hold something, each with its written length."""
    files = [(path, written_bytes(path)) for path in sorted(folder.rglob("*")) if path.is_file()]
    files = [(path, length) for path, length in files if length > 0]
    return dice.sample(files, dice.randint(1, len(files))) if files else []


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    if source.exists():
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def empty(folder, dice):
    shutil.rmtree(folder, ignore_errors=True)
    return "emptied"


def truncate(folder, dice):
    done = []
    for path, length in some_files(folder, dice):
        kept = dice.choice((dice.randrange(length), max(0, length - dice.randint(1, 5000))))
        os.truncate(path, kept)
        done.append(f"{path.relative_to(folder)} cut from {length} to {kept}")
    return ", ".join(done)


def flip_in_file(path, length, dice):
    places = [dice.randrange(length) for _ in range(dice.choice((1, 3, 30)))]
    with open(path, "r+b") as file:
        for place in places:
            byte = os.pread(file.fileno(), 1, place)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1 << dice.randrange(8)]), place)
    return f"flipped at {places}"


def flip_an_entry(database, dice):
    """One bit of one entry of the job log in etcd's database, in every page that holds a copy of it."""
    pattern = rb"(log/[0-9]+).{1,24}?\x28\xb5\x2f\xfd"
    frames = list(re.finditer(pattern, database.read_bytes(), re.DOTALL))
    key = dice.choice(frames)[1]
    with open(database, "r+b") as file:
        for place in (frame.end() + 12 for frame in frames if frame[1] == key):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 4]), place)
    return f"flipped a bit of {key.decode()}"


def flip_bits(folder, dice):
    return ", ".join(f"{path.relative_to(folder)} {flip_in_file(path, length, dice)}"
                     for path, length in some_files(folder, dice))
