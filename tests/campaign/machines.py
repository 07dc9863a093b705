"""Gives each node an address and a folder, either isolated or on the plain loopback."""
import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import threading

UNSHARE = "unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
INSIDE = "RINGCHECK_CAMPAIGN_INSIDE"
DISK_SIZE = "4G"
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def run(*command):
    subprocess.run(list(map(str, command)), check=True)


def can_isolate():
    probe = "ip link add name probe type veth && nft add table probe"
    return subprocess.run([*UNSHARE, "sh", "-c", probe], capture_output=True).returncode == 0


def can_make_real_disks():
    """Only the machine's own root may mount an image."""
    with tempfile.TemporaryDirectory() as folder:
        probe = "truncate -s 8M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk"
        return subprocess.run(["unshare", "--mount", "sh", "-c", probe], cwd=folder,
                              capture_output=True).returncode == 0


def enter_namespaces(real_disks):
    """Starts this program again in namespaces of its own. Whatever it makes there ends with it."""
    if INSIDE not in os.environ:
        command = [word for word in UNSHARE if not (real_disks and word == "--map-root-user")]
        os.execvpe(command[0], command + sys.orig_argv, {**os.environ, INSIDE: "1"})


class Loopback:
    """All nodes share the machine's network and disk, so neither can be harmed."""

    def add(self, name, folder):
        """Makes a node's folder. Returns its host, and the words to put before its command."""
        folder.mkdir()
        return "127.0.0.1", []

    def used_bytes(self, folder):
        """Only a file system of the node's own could tell."""
        return 0


class Isolated:
    """Each node has a network namespace on one bridge, and a file system in memory.

    With real disks, a coordinator's is ext4 on an image in memory, so that writes can be lost unless synced.
    """

    def __init__(self, real_disks):
        assert INSIDE in os.environ
        self.real_disks, self.images = real_disks, {}
        self.hosts = {"clients": "192.0.2.1"}
        self.prefixes = {"clients": []}
        self.filled, self.lock = set(), threading.Lock()
        run("ip", "link", "add", "name", "hub", "up", "type", "bridge")
        run("ip", "address", "add", "192.0.2.1/24", "dev", "hub")

    def add(self, name, folder):
        folder.mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", name, folder)
        if self.real_disks and name.startswith("coordinator"):
            image = self.images[folder] = folder / "image"
            run("truncate", "--size", DISK_SIZE, image)
            run("mkfs.ext4", "-q", "-m", 0, image)
            run("mount", "-o", "loop", image, folder)  # It hides its own image.
        namespace, number = folder.with_suffix(".net"), len(self.hosts) + 1
        namespace.touch()
        run("unshare", f"--net={namespace}", "true")
        run("ip", "link", "add", "name", f"link{number}", "up", "master", "hub", "type", "veth",
            "peer", "name", "eth0", "netns", namespace)
        host, prefix = f"192.0.2.{number}", ["nsenter", f"--net={namespace}"]
        run(*prefix, "ip", "address", "add", f"{host}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            run(*prefix, "ip", "link", "set", device, "up")
        self.hosts[name], self.prefixes[name] = host, prefix
        return host, prefix

    def used_bytes(self, folder):
        """The least that its files can hold, with or without names. It is 0 while a filler is among them."""
        with self.lock:
            disk = os.statvfs(folder)
            blocks = disk.f_blocks - disk.f_bfree - (disk.f_files - disk.f_ffree)
            return 0 if folder in self.filled else max(0, blocks) * disk.f_frsize

    @contextlib.contextmanager
    def filtered(self, table, pairs, rule):
        """Applies an nftables rule to the packets from the first to the second node of each pair."""
        receivers = {receiver for _, receiver in pairs}
        for receiver in receivers:
            senders = ", ".join(self.hosts[sender] for sender, to in pairs if to == receiver)
            run(*self.prefixes[receiver], "nft", f"add table ip {table}; "
                f"add chain ip {table} arrivals {{ type filter hook input priority 0; }}; "
                f"add rule ip {table} arrivals ip saddr {{ {senders} }} {rule}")
        yield
        for receiver in receivers:
            run(*self.prefixes[receiver], "nft", f"delete table ip {table}")

    @contextlib.contextmanager
    def without_power(self, folder):
        """Nothing more reaches the disk. By the end its node must be dead; unsynced writes are gone."""
        image = self.images[folder]
        assert folder.is_mount()
        directory = os.open(folder, os.O_RDONLY)
        fcntl.ioctl(directory, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(directory)
        try:
            yield
        finally:  # The logs on a dead disk could not tell what went wrong.
            run("umount", folder)
            run("mount", "-o", "loop", image, folder)

    @contextlib.contextmanager
    def full_disk(self, folder):
        """Keeps a node's file system full, unless the node itself deletes something."""
        filler = folder / "filler"
        with self.lock:
            self.filled.add(folder)
        resizable = folder not in self.images
        for spare_bytes in (1 << 20, 1 << 24, 1 << 28) * resizable:  # The node is writing meanwhile.
            size = f"remount,size={shutil.disk_usage(folder).used + spare_bytes}"
            if subprocess.run(["mount", "-o", size, folder], capture_output=True).returncode == 0:
                break
        with open(filler, "ab", buffering=0) as file, contextlib.suppress(OSError):
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, 1 if resizable else shutil.disk_usage(folder).free)
            while file.write(bytes(1 << 16)):
                pass
        yield
        filler.unlink()
        with self.lock:
            self.filled.remove(folder)
        if resizable:
            run("mount", "-o", f"remount,size={DISK_SIZE}", folder)
