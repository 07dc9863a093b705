// The file is a line with a hash, then JSON. It has one size and fits a sector, so it is overwritten in
// place.
#include "coordinator/etcd/high_water.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "coordinator/common/encoding.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HighWaterMark, entries, last_id, raft_term, raft_index, restored_ms)

HighWaterMark HighWater::mark() const {
  const std::lock_guard lock(mutex_);
  return mark_;
}

HighWaterMark HighWater::on_disk() const {
  const std::lock_guard lock(mutex_);
  std::ifstream file(path_);
  std::string hash;
  std::string text;
  if (!std::getline(std::getline(file, hash), text) || content_hash(text) != hash) return {};
  return nlohmann::json::parse(text);
}

void HighWater::raise(HighWaterMark mark) {
  const std::lock_guard lock(mutex_);
  mark.restored_ms = mark_.restored_ms;
  if (mark.entries > mark_.entries) save(mark);
}

void HighWater::reset(const HighWaterMark& mark) {
  const std::lock_guard lock(mutex_);
  save(mark);
}

void HighWater::save(const HighWaterMark& mark) {
  const std::string text = fmt::format("{:<200}", nlohmann::json(mark).dump());
  const std::string bytes = fmt::format("{}\n{}\n", content_hash(text), text);
  const int file = open(path_.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0600);
  const bool written = file >= 0 && write(file, bytes.data(), bytes.size()) == std::ssize(bytes);
  const int error = errno;
  close(file);
  if (!written) throw std::system_error(error, std::generic_category(), "cannot write " + path_.string());
  mark_ = mark;
}

}  // namespace ringcheck::coordinator
