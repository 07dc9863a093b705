# etcd gets no network port

**The problem.** Off loopback every port must demand credentials, etcd's too, and a coordinator must be replaceable at a
new address. etcd keeps its peers' URLs in the replicated membership. Changing one needs a majority, but a replacement is
most needed when there is none, and 3.4.23 has known bugs in membership changes.

**Options.** Only the second was built, so there are no numbers for the first.

1. etcd's own TLS with client certificates. It needs a certificate authority, a certificate for each host name, and a
   `member update` inside the gate. Two replacements at new addresses would still be stuck.
2. etcd listens on Unix sockets only, under fixed names, and each coordinator carries the connections to its peers over the
   port that the gate needs anyway. The links use TLS with a shared key, so there are no certificates to expire.

With the second, a new address is an edit of `cluster.json`, and a paused coordinator also cuts off its etcd, which makes
faults simpler to think about. The price is a hop through one thread. A 30 MB snapshot crossed it in 0.09 s on loopback.

**What went wrong.**

- The first boot worked at once, and the first restart hung. I had assumed that etcd removes a stale socket. It does not for
  the client's. etcd failed twice on each machine, and the gate took the disks for damaged and stayed shut. That was the
  right reaction to the wrong cause: had "damaged" meant "empty", as I first considered, it would have founded a new cluster
  over three good disks.
- I gave each call between coordinators a fresh connection, guessing 0.2 ms for a handshake. With 1,000 idle workers the
  scheduling coordinator and its etcd used 0.22 cores, and with no workers at all a coordinator used 0.20. The peer port's
  thread alone took 0.10, for 20 handshakes a second. Keeping one link to each peer cut the coordinator's own share from
  0.10 to 0.05. The rest, about 0.1, is etcd's. The machine's load average was 30 to 60 on 32 cores throughout.
