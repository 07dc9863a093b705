// The file is a line with a hash, then JSON. It has one size and fits a sector, so it is overwritten in
// place, also on a full disk.
#include "coordinator/etcd/high_water.h"

#include <fcntl.h>

#include "base/durable_file.h"
#include "coordinator/common/small_file.h"
#include "coordinator/common/standing_json.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HighWaterMark, entries, last_id, raft_term, raft_index,
                                                restored_ms, standing)

namespace {

void write_mark(const std::filesystem::path& path, const HighWaterMark& mark) {
  const SmallFile file(path, O_WRONLY | O_CREAT);
  nlohmann::json json = mark;
  json["birthmark"] = file.birthmark();
  file.write_checked(json.dump());
}

}  // namespace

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
  if (mark.entries <= mark_.entries) return;
  save(mark);
  tally_.raise(mark.entries);
}

void HighWater::reset(const HighWaterMark& mark) {
  const std::lock_guard lock(mutex_);
  const std::filesystem::path draft = path_.string() + ".new";
  std::filesystem::remove(draft);
  write_mark(draft, mark);
  give_to_owner_of_folder(draft);
  std::filesystem::rename(draft, path_);
  mark_ = mark;
  tally_.begin(mark.standing.behind ? 0 : mark.entries);
  sync_path(path_.parent_path());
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
  write_mark(path_, *mark);
}

std::optional<HighWaterMark> HighWater::load() const {
  const SmallFile file(path_, O_RDONLY);
  throw_if_forbidden(file.open_error(), path_);
  const std::optional<std::string> text = file.read_checked();
  if (!text) return std::nullopt;
  const auto json = nlohmann::json::parse(*text);
  HighWaterMark mark = json;
  if (json.value("birthmark", uint64_t{0}) != file.birthmark() || tally_.shows_a_copy(mark.entries)) {
    mark.standing.behind = true;
    mark.standing.moved_ms = 0;
  }
  return mark;
}

void HighWater::save(const HighWaterMark& mark) {
  write_mark(path_, mark);
  mark_ = mark;
}

}  // namespace ringcheck::coordinator
