// The file is a line with a hash, then JSON. It has one size and fits a sector, so it is overwritten in
// place, also on a full disk.
#include "coordinator/etcd/high_water.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <sstream>

#include "coordinator/common/encoding.h"
#include "coordinator/common/small_file.h"
#include "coordinator/common/standing_json.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HighWaterMark, entries, last_id, raft_term, raft_index,
                                                restored_ms, standing)

HighWaterMark HighWater::mark() const {
  const std::lock_guard lock(mutex_);
  return mark_;
}

HighWaterMark HighWater::on_disk() const {
  const std::lock_guard lock(mutex_);
  return load().value_or(HighWaterMark());
}

void HighWater::raise(HighWaterMark mark) {
  const std::lock_guard lock(mutex_);
  mark.restored_ms = mark_.restored_ms;
  mark.standing = mark_.standing;
  if (mark.entries > mark_.entries) save(mark);
}

void HighWater::reset(const HighWaterMark& mark) {
  const std::lock_guard lock(mutex_);
  save(mark);
}

void HighWater::note_caught_up() {
  const std::lock_guard lock(mutex_);
  HighWaterMark mark = mark_;
  if (std::exchange(mark.standing.behind, false)) save(mark);
}

void HighWater::amend(const std::function<void(Standing&)>& change) {
  const std::lock_guard lock(mutex_);
  change(mark_.standing);
  std::optional<HighWaterMark> mark = load();
  if (!mark) return;
  change(mark->standing);
  store(*mark);
}

std::optional<HighWaterMark> HighWater::load() const {
  const SmallFile file(path_, O_RDONLY);
  std::istringstream lines(file.read());
  std::string hash;
  std::string text;
  if (!std::getline(std::getline(lines, hash), text) || content_hash(text) != hash) return std::nullopt;
  const auto json = nlohmann::json::parse(text);
  HighWaterMark mark = json;
  if (json.contains("birthmark") && (json.at("birthmark") != file.birthmark() || !file.was_last_written()))
    mark.standing.behind = true;
  return mark;
}

void HighWater::store(const HighWaterMark& mark) const {
  const SmallFile file(path_, O_WRONLY | O_CREAT);
  nlohmann::json json = mark;
  json["birthmark"] = file.birthmark();
  const std::string text = fmt::format("{:<400}", json.dump());
  file.write(fmt::format("{}\n{}\n", content_hash(text), text));
}

void HighWater::save(const HighWaterMark& mark) {
  store(mark);
  mark_ = mark;
}

}  // namespace ringcheck::coordinator
