// Everything that a member knows of the world: a network, a disk and a clock. A worker passes in real ones,
// `check` passes in queues between threads, and a simulator passes in whatever it likes. A member calls them
// only from inside its own methods, and they must not call back into it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/scratch.h"

namespace ringcheck {

// Random for each start of a worker process, and never 0.
using MemberId = uint64_t;

// Shared, because the sender keeps a message until its receipt is confirmed.
using Message = std::shared_ptr<const std::string>;

// No message is longer.
inline constexpr size_t kMaxMessageBytes = size_t{512} << 10;

class MemberNetwork {
 public:
  virtual ~MemberNetwork() = default;

  // Sends to the same job's member on another worker, without blocking. The message may be lost, repeated,
  // overtaken or damaged, so drop it if the worker is unknown or has no such job yet. Members keep their own
  // credits: a link that delivers has at most 4 MiB waiting, and dropping whatever exceeds that is safe.
  virtual void send(MemberId to, Message message) = 0;
};

// One job's folder on one worker. It should outlive the process, and is deleted by its owner once the job's
// result is saved. Nothing read from it is believed until checked, so any call may fail, and after a restart
// any file may be missing, short, old or damaged. A real one lists only the names that
// worker/log_folder.cc knows.
class MemberDisk {
 public:
  virtual ~MemberDisk() = default;

  virtual std::vector<std::string> list() = 0;
  // 0 if the file is missing.
  virtual uint64_t size_bytes(const std::string& name) = 0;
  // Exactly that range, or nothing. Sees all earlier appends.
  virtual std::optional<std::string> read(const std::string& name, uint64_t offset, size_t bytes) = 0;
  // Creates the file if need be. Does not wait for the device. False if the disk is full or broken.
  virtual bool append(const std::string& name, std::string_view bytes) = 0;
  // How much more append() would take now. Other jobs share the disk.
  virtual uint64_t room_bytes() { return UINT64_MAX; }
  // Starts to make the files and their names survive a power cut, without waiting.
  virtual void start_sync(const std::vector<std::string>& names) = 0;
  // Whether every start_sync so far has finished.
  virtual bool synced() = 0;
  virtual void remove(const std::string& name) = 0;
};

class MemberClock {
 public:
  virtual ~MemberClock() = default;

  // Never goes back. A member also reads it before and after its work to learn its own speed, so a simulated
  // slow worker is a clock that advances more between two readings.
  virtual uint64_t now_us() = 0;
  // The processor time of the calling thread, if the host knows it.
  virtual std::optional<uint64_t> thread_us() { return {}; }
};

// They must outlive the member.
struct MemberEnvironment {
  MemberNetwork* network = nullptr;
  MemberDisk* disk = nullptr;  // Null for none: a failure then costs the whole search so far.
  MemberClock* clock = nullptr;
  Scratch* scratch = nullptr;  // Null for none: the search must then fit in memory.
  // While it is true, others on this machine need the memory first. The member then takes no more, and only
  // answers its peers and moves states to disk.
  const bool* yields_memory = nullptr;
};

}  // namespace ringcheck
