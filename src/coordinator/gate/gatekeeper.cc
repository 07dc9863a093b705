// A copy of a folder is known by the inode and the time of birth of a file in it, which no program that
// copies files can keep. That file is made anew whenever etcd starts; etcd/tally.h covers a copy that is
// written over the folder. A coordinator that runs as root gives both files to the folder's owner, and one
// that may not read them does not start. A copy of the file that `restore` leaves is ignored.
//
// A disk counts as damaged in these cases:
//
//   - A record of its log is bad, other than a torn last one, or the log ends before its high-water mark or
//     before the last entry that its database has applied.
//   - It has a log, and neither a mark nor a readable database to show how far that went.
//   - Twice in a row, etcd fails on it and yet starts on an empty folder. While the gate is shut, such a disk
//     gets another try after each 10 s.
//   - Its etcd follows Raft and both others are ready, but for 10 s its answers are wrong or missing.
//
// A log that this user may not read is not damaged. The others go on without it if they hold all that it has
// vouched for.
#include "coordinator/gate/gatekeeper.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/durable_file.h"
#include "coordinator/common/restart.h"
#include "coordinator/common/word.h"
#include "coordinator/gate/barrier.h"
#include "coordinator/gate/database.h"
#include "coordinator/gate/gate_json.h"
#include "coordinator/gate/rebuild.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr Duration kFirstStopTimeout = 20s;  // A stop reads the whole log, so this grows if it is too short.

constexpr Duration kRetryGap = 10s;
constexpr Duration kLongestStranding = 5s;
constexpr Duration kLingerAtStop = 400ms;

// By then a peer that starts at the same time is in reach, and a leader that was left alone has stepped down,
// and forgotten how far this member's log went (barrier.h).
constexpr Duration kWaitBeforeVouching = 3s;

// A restore spares the administrator's token that was made for it, but none that is older than this.
constexpr Duration kOldestSparedToken = 1h;

// The word may have been given before a clock was set right.
int64_t asked_ms_of(int64_t word_ms) {
  const int64_t now_ms = unix_time_ms();
  return std::clamp(word_ms, now_ms - kOldestSparedToken.count(), now_ms);
}

uint32_t checksum_of(const Tether& tether) {
  return static_cast<uint32_t>(2 * tether.number + (tether.unproven ? 1 : 0));
}

// A log that was cut short reads like a torn one. Only the mark and the database know how far it went.
bool may_have_lost_its_end(const DiskReport& log, const HighWaterMark& mark, const fs::path& data_dir) {
  const std::optional<uint64_t> applied = read_applied_index(data_dir);
  if (!applied && mark.entries == 0) return !log.empty();
  return log.index < std::max(mark.raft_index, applied.value_or(0));
}

}  // namespace

Gatekeeper::Gatekeeper(int index, const Folder& folder, const fs::path& credentials, EtcdProcess& process,
                       const EtcdClient& etcd, HighWater& high_water, const Peers& peers, PeerPort& port,
                       TetherKeeper& tethers, JobLogReader job_log)
    : index_(index),
      folder_(folder),
      new_keys_file_(credentials / kNewKeysFile),
      process_(process),
      etcd_(etcd),
      high_water_(high_water),
      peers_(peers),
      port_(port),
      tethers_(tethers),
      job_log_(std::move(job_log)),
      witness_(index, folder, etcd, peers),
      self_{.ticket = net::random_id()},
      early_word_ms_(time_of_word_ms(folder.path() / kRestoreFile)),
      stop_timeout_(kFirstStopTimeout) {
  asked_for_receipt_.at(index) = true;
  disk_lost_ = !fs::exists(wal_folder(folder.data()));
  show(high_water_.on_disk());
  // It may have come with an image of a disk.
  if (fs::exists(folder.path() / kRejoinFile))
    answer_word(folder.path() / kRejoinFile, "it was only just starting, so run the command again");
  port_.handle("gate", 2, [this](const nlohmann::json& order) { return obey(order.get<GateOrder>()); });
}

void Gatekeeper::start() {
  witness_.start();
  tethers_.start();
  keeper_ = std::jthread([this](const std::stop_token& stop) {
    while (rest(stop, 20ms)) {
      try {
        std::unique_lock lock(mutex_);
        look_after_etcd();
        lock.unlock();
        answer_restore();
      } catch (const EtcdError& error) {
        spdlog::debug("{}", error.what());
      } catch (const std::system_error& error) {
        spdlog::error("cannot start etcd: {}", error.what());
        rest(stop, 1s);
      }
    }
  });
  if (index_ == 0) sequencer_ = std::jthread([this](const std::stop_token& stop) { run_rounds(stop); });
}

PeerStatus Gatekeeper::status() const {
  const std::lock_guard lock(status_mutex_);
  PeerStatus status = status_;
  status.reachable = true;
  status.running = process_.running();
  status.failing = process_.failing() || unwritable_;
  status.disk_lost = disk_lost_;
  status.folder = folder_.path();
  status.sighting = witness_.own();
  status.seen = witness_.seen();
  status.tethers = tethers_.view();
  return status;
}

void Gatekeeper::show(const HighWaterMark& mark) {
  const std::lock_guard lock(status_mutex_);
  status_.restored_ms = mark.restored_ms;
  status_.vouched = mark.entries;
  status_.standing = mark.standing;
  status_.standing.benched |= benched_;
}

void Gatekeeper::amend(const std::function<void(Standing&)>& change) {
  high_water_.amend(change);
  show(high_water_.on_disk());
}

void Gatekeeper::look_after_etcd() {
  if (self_.running && !process_.running()) keep_proof();
  collect_receipt();
  if (fs::exists(folder_.path() / kRejoinFile)) hear_rejoin();
  tethers_.advance();
  if (word_ && rejoin_bar(index_, peers_.disks()) == RejoinBar::kNone) take_operators_word();
  if (!proof_ && started_at_ == Clock::time_point()) take_workers_word();
  stop_if_stranded();
  if (!proof_ || Clock::now() - started_at_ < 1s) return;

  const WalReport log = read_disk();
  if (log != *proof_ || disk_lost_ || !unreadable_.empty()) {
    spdlog::warn("this disk is damaged, or not as etcd left it, so it waits for both other coordinators");
    proof_.reset();
    return;
  }
  self_.disk = log.disk;
  start_etcd("this disk is current", status().standing);
}

// With all three in reach, a member that cannot end its tether would only keep them from a cold round.
void Gatekeeper::stop_if_stranded() {
  const auto is_reachable = [&](int member) { return peers_.status(member).reachable; };
  if (!self_.running || !peers_.is_stranded(index_) ||
      !std::ranges::all_of(std::array{0, 1, 2}, is_reachable))
    stranded_since_ = Clock::now();
  if (self_.running && Clock::now() - stranded_since_ > kLongestStranding) stop_etcd(true);
}

void Gatekeeper::take_operators_word() {
  proof_ = std::exchange(word_, std::nullopt);
  no_receipt_is_left_ = true;
  if (!peers_.is_stranded(index_) || read_disk() != proof_) return;
  tethers_.untie();
  proof_ = read_disk();
}

// A disk that is known to be old stays out, though it could do no harm. If neither of the two is known to be
// current, job ids go on from the clock, as after a cold round.
void Gatekeeper::take_workers_word() {
  const auto is_barred = [&] { return rejoin_bar(index_, peers_.disks()) != RejoinBar::kNone; };
  if (is_unfit_ || Clock::now() - born_at_ < kWaitBeforeVouching || is_barred() ||
      fs::exists(folder_.path() / kRestoreFile))
    return;
  PeerStatus partner;
  const auto disk_is_fit = [&](int peer) {
    partner = peers_.status(peer);
    const DiskReport disk = self_.disk = read_disk().disk;
    const Sighting seen = partner.seen.at(index_);
    is_unfit_ = !unreadable_.empty() || status().standing.is_in_doubt() ||
                (seen.cluster == disk.cluster && seen > Sighting{disk.cluster, disk.restored_ms, disk.index});
    return !is_unfit_ && !is_barred();
  };
  if (!tethers_.take_workers_word(disk_is_fit)) return;
  no_receipt_is_left_ = true;
  Standing standing = status().standing;
  if (!partner.running || partner.tethers.notes.tether.unproven) standing.cold_ms = unix_time_ms();
  start_etcd("workers vouch for it", standing);
}

void Gatekeeper::hear_rejoin() {
  const fs::path file = folder_.path() / kRejoinFile;
  if (self_.running) {
    if (peers_.is_stranded(index_) && time_of_word_ms(file)) tethers_.untie();
    return answer_word(file, "");
  }
  if (!time_of_word_ms(file)) return answer_word(file, "its file `rejoin` is a copy");
  const WalReport log = read_disk();
  RejoinBar bar = rejoin_bar(index_, peers_.disks());
  if (!disk_lost_ && !reaches_mark(log)) bar = RejoinBar::kOutdated;
  const std::string refusal = unreadable_.empty() ? rejoin_refusal(bar) : unreadable_;
  spdlog::warn("the operator says that this disk is current{}{}", refusal.empty() ? "" : ", but ", refusal);
  if (refusal.empty()) word_ = log;
  answer_word(file, refusal);
}

std::string Gatekeeper::rejoin_refusal(RejoinBar bar) const {
  switch (bar) {
    case RejoinBar::kDiskLost:
      return "its disk is damaged or empty";
    case RejoinBar::kBenched:
      return "the others may have started without it on a disk that has not caught up";
    case RejoinBar::kReceiptIsOut:
      return fmt::format("coordinator {} holds the proof from its last stop, and must give that back",
                         status().standing.keeper);
    case RejoinBar::kOutdated:
      return "another disk may have run in its place, or in the other coordinator's";
    default:
      return "";
  }
}

// No clock tells what the others were doing when the word was given. So unless this member was serving then,
// it answers nobody until the job log has recorded a restore (store/job_log.h), however its etcd came to run.
void Gatekeeper::take_restore_word(Standing& standing, int64_t restored_ms) {
  taken_word_ms_ = time_of_word_ms(folder_.path() / kRestoreFile);
  if (!taken_word_ms_ || asked_ms_of(*taken_word_ms_) <= std::max(restored_ms, standing.asked_ms)) return;
  standing.asked_ms = asked_ms_of(*taken_word_ms_);
  standing.cold_ms = std::max(standing.cold_ms, unix_time_ms());
}

// The word stands until a majority works, since an empty partner may take several rounds to start. Being
// ready is not enough, since that outlasts a majority by seconds.
void Gatekeeper::answer_restore() {
  const fs::path file = folder_.path() / kRestoreFile;
  if (!fs::exists(file)) return;
  const std::optional<int64_t> word_ms = time_of_word_ms(file);
  if (!word_ms) {
    spdlog::error("{} is a copy or cannot be read, so it is ignored; run `ringcheck restore` again",
                  file.string());
    fs::remove(file);
    return;
  }
  const bool serves = peers_.status(index_).ready;
  if (serves) etcd_.commit({}, kBarrierStepTimeout);
  const std::lock_guard lock(mutex_);
  if (serves) {
    if (word_ms != taken_word_ms_) spdlog::warn("{}", kNeedlessRestore);
    answer_word(file, word_ms == taken_word_ms_ ? "" : kNeedlessRestore);
  } else if (self_.running && word_ms != taken_word_ms_) {
    const int64_t restored_ms = status().restored_ms;
    amend([&](Standing& standing) { take_restore_word(standing, restored_ms); });
  }
}

void Gatekeeper::collect_receipt() {
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (asked_for_receipt_.at(member) || !peers_.status(member).reachable) continue;
    const std::optional<Receipt> receipt = peers_.swap_receipt(member);
    if (!receipt) continue;
    asked_for_receipt_.at(member) = true;
    if (!receipt->log.disk.empty() && !std::exchange(no_receipt_is_left_, true)) proof_ = receipt->log;
    if (status().standing.keeper == member) amend([](Standing& standing) { standing.keeper = kNoMember; });
  }
  if (std::ranges::all_of(asked_for_receipt_, std::identity())) no_receipt_is_left_ = true;
}

// The files may have been changed under this coordinator, which remembers how far they went.
bool Gatekeeper::reaches_mark(const WalReport& log) const {
  const HighWaterMark mark = high_water_.mark();
  return log.disk.term >= mark.raft_term && log.disk.index >= mark.raft_index;
}

// Call it when etcd has just ended.
void Gatekeeper::keep_proof() {
  const WalReport log = read_disk();
  if (!disk_lost_ && reaches_mark(log) && (log.disk.cluster == self_.disk.cluster || self_.disk.cluster == 0))
    proof_ = log;
  self_ = {.ticket = net::random_id()};
}

// A log that may not be read may be sound. Its mark stands for it, so that the others can go on.
WalReport Gatekeeper::read_log(const HighWaterMark& mark) {
  try {
    WalReport log = read_wal(folder_.data());
    log.disk.damaged |= may_have_lost_its_end(log.disk, mark, folder_.data());
    unreadable_.clear();
    return log;
  } catch (const std::system_error& error) {
    if (std::exchange(unreadable_, error.what()) != error.what()) spdlog::error("{}", unreadable_);
    unwritable_ = true;
    if (mark.entries == 0) throw;
    return {{.term = mark.raft_term, .index = mark.raft_index}};
  }
}

WalReport Gatekeeper::read_disk() {
  const HighWaterMark mark = high_water_.on_disk();
  WalReport log = read_log(mark);
  log.disk.restored_ms = mark.restored_ms;
  // No proof may fit a backup with the same log and the notes of an earlier round: it could witness a rejoin.
  log.crc ^= static_cast<uint32_t>(mark.standing.round_ms);
  log.crc ^= checksum_of(tethers_.on_disk());  // Nor one that would forget its tether.
  // A copy that has lost its log and its mark may still have its tally.
  log.disk.damaged |=
      log.disk.empty() ? Tally(folder_.data()).shows_a_copy(0) : condemned_ || process_.fails_on_its_data();
  disk_lost_ = log.disk.damaged || !log.disk.has_had_a_leader();
  show(mark);
  return log;
}

void Gatekeeper::stop_cleanly() {
  mutex_.lock();  // For good.
  process_.stop();
  try {
    if (proof_ && read_disk() != proof_) proof_.reset();
    if (self_.running) keep_proof();
    if (proof_) leave_receipt();
  } catch (const std::system_error& error) {
    spdlog::error("cannot leave a proof: {}", error.what());
  }
  // Two peers that are stopping too would tie themselves to each other, if this one vanished first.
  if (const Tether tether = status().tethers.notes.tether; tether.number != 0 && tether.partner == kNoMember)
    std::this_thread::sleep_for(kLingerAtStop);
}

// With both peers there, a round can start this member again. A receipt would only bar `rejoin` if its keeper
// went away.
void Gatekeeper::leave_receipt() {
  std::vector<std::pair<int, uint64_t>> tickets;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (member == index_ || !peers_.status(member).reachable) continue;
    if (const auto last = peers_.swap_receipt(member)) tickets.emplace_back(member, last->ticket);
  }
  const int keeper = tickets.size() == 1 ? tickets[0].first : kNoMember;
  proof_->crc ^= checksum_of(tethers_.on_disk());
  tethers_.tie_at_stop(keeper);
  proof_->crc ^= checksum_of(tethers_.on_disk());
  // Workers could start an image with the tether's partner, and another keeper would not hear of it.
  if (keeper == kNoMember || tethers_.on_disk().cuts_off(keeper)) return;
  amend([&](Standing& standing) { standing.keeper = keeper; });
  peers_.swap_receipt(keeper, {tickets[0].second, *proof_});
}

void Gatekeeper::note_failed_sync() {
  const auto gap = Clock::now() - failed_at_;
  if (gap < 2s) return;
  failed_at_ = Clock::now();
  bool to_blame = gap < 8s;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    to_blame = to_blame && peers_.status(member).ready == (member != index_);
  }
  try {
    const uint64_t before = applied_;
    to_blame = to_blame && (applied_ = etcd_.status(200ms).applied) > before;
  } catch (const EtcdError&) {
    to_blame = false;
  }
  strikes_ = to_blame ? strikes_ + 1 : 0;
  if (strikes_ < strikes_allowed_) return;

  strikes_allowed_ *= 2;  // In case it was only slow.
  spdlog::error("this etcd follows the others, but its answers stay wrong or missing");
  const std::lock_guard lock(mutex_);
  condemned_ = self_.running;
  process_.stop();
}

void Gatekeeper::note_outlived(LogPosition missed) {
  const std::lock_guard lock(mutex_);
  try {
    process_.stop();
    amend([&](Standing& standing) {
      standing.outlived = true;
      standing.missed = std::max(standing.missed, missed);
    });
    stop_etcd(false);
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

GateReport Gatekeeper::obey(const GateOrder& order) {
  const std::unique_lock lock(mutex_, std::chrono::system_clock::now() + 200ms);
  if (!lock) throw std::runtime_error("an earlier order is still being carried out");
  if (has_given_way_) throw std::runtime_error("this coordinator is starting afresh");
  look_after_etcd();
  if (!no_receipt_is_left_) throw std::runtime_error("a peer may still hold a receipt");
  if (!order.applies_to(self_.ticket)) throw std::runtime_error("the ticket is out of date");

  self_.lacked.clear();
  if (order.kind == GateOrder::Kind::kStop) {
    const WalReport log = stop_etcd(order.warm);
    const bool is_lost = self_.disk.damaged || self_.disk.restored_ms < order.restored_ms;
    if (order.warm && !self_.disk.empty()) name_last_entries(log, is_lost);
    if (order.compares) compare(log, order.wanted, is_lost);
    if (order.sets_aside) give_way(order);
  } else if (order.kind == GateOrder::Kind::kBarrier) {
    change_leader_and_write(etcd_, order.partner);
  } else if (order.kind != GateOrder::Kind::kSurvey) {
    start_on_order(order);
  } else if (self_.running && order.stamp) {
    amend([&](Standing& standing) { standing.round_ms = order.round_ms; });
    std::ranges::copy_if(order.wanted, std::back_inserter(self_.lacked), job_log_.running_lacks);
  } else if (self_.running) {
    survey_etcd();
  }
  self_.standing = status().standing;
  if (!self_.running) self_.disk.restored_ms = status().restored_ms;
  self_.seen = witness_.seen();
  return self_;
}

void Gatekeeper::survey_etcd() {
  try {
    const EtcdStatus status = etcd_.status(200ms);
    self_.leader = status.leader;
    self_.disk.cluster = status.cluster;
    self_.opening = false;
  } catch (const EtcdError&) {
    self_.leader = false;  // etcd answers no client until it has first seen a majority.
    self_.opening = !process_.names_all_members(200ms);
  }
}

// Files that take no writes fail etcd as damage does, and may have been mended since. While the gate is shut,
// only another start can tell. The disk then counts as it did after its first failure.
void Gatekeeper::retry_if_shut_for_long() {
  if (peers_.status(0).obstacle == GateObstacle::kTwoDisksLost) {
    if (Clock::now() - shut_since_ < kRetryGap) return;
    process_.allow_another_try();
  }
  shut_since_ = Clock::now();
}

WalReport Gatekeeper::stop_etcd(bool keeps_proof) {
  process_.stop();
  if (!keeps_proof) {
    retry_if_shut_for_long();
    proof_.reset();
    word_.reset();
    benched_ = true;
    try {
      high_water_.amend([](Standing& standing) { standing.benched = true; });
    } catch (const std::system_error& error) {
      if (!unwritable_.exchange(true)) spdlog::error("{}", error.what());
    }
  }
  const WalReport log = read_disk();
  self_ = {.ticket = net::random_id(), .disk = log.disk, .failing = status().failing};
  self_.log_length = unreadable_.empty() ? self_.disk.index : UINT64_MAX;
  read_words();
  const HighWaterMark mark = high_water_.on_disk();
  // The others may start without a member whose etcd will not run, once they hold all that it has vouched
  // for.
  if (self_.failing && !disk_lost_ && mark.entries > 0) {
    std::tie(self_.disk.term, self_.disk.index) = std::pair(mark.raft_term, mark.raft_index);
  }
  return log;
}

const History& Gatekeeper::read_job_log(const WalReport& log, bool is_lost) {
  if (history_ && history_->first == log) return history_->second;
  const HighWaterMark mark = high_water_.on_disk();
  const LogPosition vouched{mark.entries, mark.last_id};
  try {
    return history_.emplace(log, job_log_.read_stopped(vouched)).second;
  } catch (const std::system_error&) {
    if (!is_lost) throw;
    // Its mark stands for a disk whose files are gone or closed to this user. All of that may have been
    // saved.
    return history_.emplace(WalReport(), History{vouched, vouched, {vouched}}).second;
  }
}

// The mark spares most returning disks a reading of all their files.
void Gatekeeper::name_last_entries(const WalReport& log, bool is_lost) {
  if (is_lost) {
    const History& history = read_job_log(log, is_lost);
    self_.saved = history.saved;
    self_.unsettled = history.unsettled;
  }
  if (benched_) return;
  const HighWaterMark mark = high_water_.on_disk();
  self_.end = mark.entries > 0 ? LogPosition{mark.entries, mark.last_id} : read_job_log(log, is_lost).end;
}

void Gatekeeper::compare(const WalReport& log, const std::vector<LogPosition>& wanted, bool is_lost) {
  if (self_.disk.empty() || !unreadable_.empty()) return;
  const History& history = read_job_log(log, is_lost);
  self_.end = history.end;
  self_.saved = history.saved;
  self_.unsettled = history.unsettled;
  self_.usable_length = (history.unsettled.empty() ? history.saved : history.unsettled[0]).length;
  self_.held_entries = history.entries.size() - 1;
  self_.can_rebuild = self_.disk.damaged && self_.held_entries > 0;
  if (self_.can_rebuild && status().vouched == 0) warn_of_lost_mark();
  std::ranges::copy_if(wanted, std::back_inserter(self_.lacked),
                       [&](LogPosition entry) { return history.lacks(entry); });
}

// Without its mark, nothing shows how much a damaged disk lacks. The refusal that follows says so, and only a
// `restore` from then on counts, also if it comes between two starts.
void Gatekeeper::warn_of_lost_mark() {
  const fs::path warned = folder_.data() / "warned";
  const fs::path word = folder_.path() / kRestoreFile;
  if (time_of_word_ms(warned)) return;
  if (early_word_ms_ && time_of_word_ms(word) == early_word_ms_) {
    spdlog::warn("`restore` must be given again. {}", kLacksItsMark);
    self_.restore_ms = 0;
    fs::remove(word);
  }
  give_word(warned);
}

// What this disk has seen of the others, and all that this process has read, are of the history that ends
// here.
void Gatekeeper::give_way(const GateOrder& order) {
  spdlog::warn("this disk has served apart from another, which holds all that it has saved");
  witness_.retire();
  move_data_to(order.gives_up ? folder_.given_up_data() / std::to_string(order.round_ms)
                              : folder_.damaged_data());
  has_given_way_ = true;
  ask_for_restart("its job store was set aside");
}

void Gatekeeper::move_data_to(const fs::path& aside) {
  spdlog::warn("this disk's job store cannot be used; it moves to {}, and the others will refill it",
               aside.string());
  fs::remove_all(aside);
  fs::create_directory(aside.parent_path());
  fs::rename(folder_.data(), aside);
  sync_path(aside.parent_path());
  process_.forget_failures();
  condemned_ = false;
}

void Gatekeeper::rebuild(const GateOrder& order) {
  const fs::path aside = folder_.given_up_data() / std::to_string(order.round_ms);
  spdlog::warn("this disk's job store is damaged, so it is made anew; the old files move to {}",
               aside.string());
  HighWaterMark mark = high_water_.on_disk();
  mark.restored_ms = order.restored_ms;
  mark.standing = {.round_ms = order.round_ms, .cold_ms = order.cold_ms, .asked_ms = order.asked_ms};
  rebuild_store(folder_, index_, order.cluster, mark, aside);
  process_.forget_failures();
  condemned_ = false;
  self_.disk = read_disk().disk;
}

void Gatekeeper::read_words() {
  const auto read = [&](const char* name) -> int64_t {
    const std::optional<int64_t> asked_ms = time_of_word_ms(folder_.path() / name);
    if (!asked_ms) return 0;
    self_.asked_ms = asked_ms_of(*asked_ms);
    return unix_time_ms();
  };
  if (self_.disk.empty()) self_.found_ms = read(kFoundFile);
  self_.restore_ms = read(kRestoreFile);
  self_.new_keys = has_new_keys();
}

// A word that cannot be spent is not obeyed.
bool Gatekeeper::has_new_keys() const {
  return time_of_word_ms(new_keys_file_) && access(new_keys_file_.parent_path().c_str(), W_OK) == 0;
}

void Gatekeeper::spend_founding_words() {
  if (fs::remove(folder_.path() / kFoundFile)) sync_path(folder_.path());
  if (has_new_keys() && fs::remove(new_keys_file_)) sync_path(new_keys_file_.parent_path());
}

void Gatekeeper::start_on_order(const GateOrder& order) {
  using enum GateOrder::Kind;
  unwritable_ = true;  // Until etcd has been started.
  if (!unreadable_.empty()) throw std::runtime_error(unreadable_);
  if (order.kind != kStartFirst) spend_founding_words();
  const bool rebuilt = order.kind == kStartRestore && self_.can_rebuild;
  if (rebuilt) rebuild(order);
  const bool restored = self_.disk.restored_ms < order.restored_ms;
  const bool discard = self_.disk.damaged || (restored && order.kind != kStartRestore);
  // etcd would take a log without entries for that of a member with no peers, so that goes too. So does the
  // log of a first round that is being repeated, since it has another cluster's id.
  const bool is_blank = self_.disk.empty() || (order.kind == kStartFirst && !self_.disk.has_had_a_leader());
  // A damaged disk that has also lost its mark cannot tell how far it went.
  const bool may_hold_more = order.gives_up || (self_.disk.damaged && self_.standing.round_ms == 0);
  if ((discard || is_blank) && fs::exists(folder_.data())) {
    move_data_to(is_blank        ? folder_.path() / "etcd.empty"
                 : may_hold_more ? folder_.given_up_data() / std::to_string(order.round_ms)
                                 : folder_.damaged_data());
  }
  // The index in memory is ahead of a restored log, unless that log is this member's own.
  const HighWaterMark remembered = high_water_.mark();
  if (remembered.entries > 0 && remembered.restored_ms < order.restored_ms &&
      (discard || rebuilt || self_.disk.index < remembered.raft_index)) {
    ask_for_restart("the cluster was restored from a disk that may lack jobs which this coordinator knew");
    throw std::runtime_error("this coordinator is starting afresh");
  }
  const bool refilled = discard || self_.disk.empty();
  Standing standing{.round_ms = order.round_ms,
                    .cold_ms = order.cold_ms,
                    .asked_ms = order.asked_ms,
                    .behind = order.kind != kStartFirst && order.kind != kStartRestore &&
                              (refilled || order.went_back || status().standing.is_in_doubt()),
                    .moved_ms = order.moved_ms};
  if (discard) {
    process_.make_folder();
    high_water_.reset({.restored_ms = order.restored_ms, .standing = standing});
  }
  process_.make_folder();
  tethers_.untie();
  if (is_blank) self_.disk = {};
  self_.disk.restored_ms = order.restored_ms;
  constexpr std::array kRounds = {"first", "cold", "warm", "restore"};
  start_etcd(kRounds.at(static_cast<int>(order.kind) - static_cast<int>(kStartFirst)), standing, order);
}

void Gatekeeper::start_etcd(const char* why, Standing standing, const GateOrder& order) {
  started_at_ = stranded_since_ = Clock::now();
  process_.make_folder();
  HighWaterMark mark =
      std::ranges::max({high_water_.mark(), high_water_.on_disk()}, {}, &HighWaterMark::entries);
  mark.restored_ms = self_.disk.restored_ms;
  mark.standing = standing;
  take_restore_word(mark.standing, mark.restored_ms);
  mark.standing.keeper = kNoMember;
  mark.standing.benched = false;
  high_water_.reset(mark);
  sync_path(folder_.data());
  if (order.spends_word) spend_founding_words();  // From here on, the mark lets the round be repeated.
  benched_ = false;
  unwritable_ = false;
  show(mark);

  spdlog::info("the gate opens ({}); this disk's log ends at term {}, index {}", why, self_.disk.term,
               self_.disk.index);
  self_ = {.ticket = net::random_id(),
           .running = true,
           .disk = {.cluster = self_.disk.cluster, .restored_ms = mark.restored_ms}};
  proof_.reset();
  word_.reset();
  history_.reset();
  disk_lost_ = false;
  process_.start(order.kind == GateOrder::Kind::kStartFirst ? std::optional(order.seed) : std::nullopt);
}

void Gatekeeper::run_rounds(const std::stop_token& stop) {
  // Rounds slow down while they do not help, as when a member's disk is full.
  Duration pause = 20ms;
  while (rest(stop, pause)) {
    const std::array all = {peers_.status(0), peers_.status(1), peers_.status(2)};
    const bool all_reachable = std::ranges::all_of(all, &PeerStatus::reachable);
    if (!all_reachable) {
      const std::lock_guard lock(status_mutex_);
      status_.obstacle = GateObstacle::kNone;
    }
    if (!all_reachable || std::ranges::all_of(all, &PeerStatus::ready)) pause = 20ms;
    const auto settled = [&](const PeerStatus& one) {
      const bool has_notes = !one.standing.benched && !all[0].standing.benched;
      return one.running && (!has_notes || one.standing.round_ms == all[0].standing.round_ms);
    };
    if (!all_reachable || std::ranges::all_of(all, settled)) continue;
    // Two that run are about to let the third in, and an empty etcd gives up if it finds nobody.
    const auto is_tied = [](const PeerStatus& one) {
      return one.running && one.tethers.notes.tether.number != 0;
    };
    if (std::ranges::count_if(all, &PeerStatus::running) == 2 && std::ranges::any_of(all, is_tied)) continue;
    run_round(stop);
    pause = std::min<Duration>(pause * 5 / 4, 3s);
  }
}

void Gatekeeper::run_round(const std::stop_token& stop) {
  GateRound round(unix_time_ms());
  while (const std::optional<GateOrder> order = round.order()) {
    const bool stops = order->kind == GateOrder::Kind::kStop;
    const Duration timeout = stops ? stop_timeout_ : order->kind == GateOrder::Kind::kSurvey ? 2s : 10s;
    const auto began = Clock::now();
    const auto answer = port_.call(order->member, "gate", *order, timeout);
    if (!answer) {
      if (stops && Clock::now() - began >= timeout && peers_.status(order->member).reachable)
        stop_timeout_ *= 2;
      return;
    }
    round.advance(answer->get<GateReport>());
    if (round.order() == order && !rest(stop, 20ms)) return;
  }
  std::unique_lock lock(status_mutex_);
  status_.source = round.source();
  status_.sole_holders = round.sole_holders();
  const bool is_news = std::exchange(status_.obstacle, round.obstacle()) != round.obstacle();
  lock.unlock();
  if (is_news && round.obstacle() > GateObstacle::kNoLeaderYet) {
    spdlog::error("the gate stays shut{}", peers_.advice());
  }
}

}  // namespace ringcheck::coordinator
