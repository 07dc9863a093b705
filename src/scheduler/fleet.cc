#include "scheduler/fleet.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bookmark_file.h"
#include "base/build_id.h"
#include "base/printable.h"
#include "base/service_limits.h"

namespace ringcheck {
namespace {

constexpr int64_t kTickMs = 10;
constexpr int64_t kBeatTurns = 10;
constexpr size_t kLongestNameBytes = 200;

}  // namespace

Fleet::Fleet(boost::asio::io_context& io, const FleetOptions& options)
    : options_{.silence_ms = options.silence_ms},
      coordinator_(options),
      endpoint_(io, fleet::for_fragments({.tls = options.tls, .self = {std::string(build_id()), 0}}), *this),
      ticker_(io, kTickMs, [this] { tick(); }),
      beater_(io, fleet::kBeatMs / kBeatTurns, [this] { beat_on_some(); }) {
  net::raise_descriptor_limit();
  endpoint_.listen(net::parse_address(options.listen));
}

int64_t Fleet::unix_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

void Fleet::lead(StoredFleet stored, SchedulerStore& store) {
  follow();
  token_ = stored.token;
  scheduler.emplace(std::move(stored), store, static_cast<SchedulerHost&>(*this), options_);
  beat();
}

void Fleet::follow() {
  if (!scheduler) return;
  scheduler.reset();
  token_ = 0;
  while (!links_.empty()) close(links_.begin()->first);
}

size_t Fleet::orphans() const {
  const int64_t time_ms = net::steady_ms();
  return std::ranges::count_if(orphan_until_ms_, [&](const auto& entry) { return time_ms < entry.second; });
}

void Fleet::tick() {
  if (scheduler) scheduler->tick();
  if (scheduler && scheduler->deposed()) follow();
}

void Fleet::beat() {
  for (const auto& [link, state] : links_) {
    if (state.stage == Stage::kNamed) beat_on(link, state);
  }
}

// Links take turns, or thousands of beats and their answers would hold up all else once a second.
void Fleet::beat_on_some() {
  const auto turn = static_cast<uint64_t>(now_ms() * kBeatTurns / fleet::kBeatMs);
  const uint64_t turns = turn - std::exchange(beat_turn_, turn);
  next_bookmarks_.clear();
  for (const auto& [link, state] : links_) {
    if (state.stage == Stage::kNamed && (link + turn) % kBeatTurns < turns) beat_on(link, state);
  }
}

// Every coordinator judges the bookmark, but only one gives the next, so that it does not go to and fro.
void Fleet::beat_on(net::LinkId link, const WorkerLink& state) {
  const auto [next, is_new] = next_bookmarks_.try_emplace(state.bookmark);
  if (is_new) next->second = coordinator_.exchange_bookmark(state.bookmark, state.holder);
  send(link, fleet::Beat{.token = token_,
                         .bookmark = scheduler ? next->second : "",
                         .ended = coordinator_.ended_tethers()});
}

void Fleet::on_open(net::LinkId link, const net::Identity& peer) {
  links_[link].stage = peer.build == build_id() ? Stage::kUnnamed : Stage::kOtherBuild;
}

void Fleet::on_frame(net::LinkId link, net::ByteView frame) {
  auto& [stage, holder, bookmark, reader, last_group] = links_.at(link);
  const auto first_line = [&](size_t most_bytes = kLongestNameBytes) {
    const net::ByteView start = frame.first(std::min(frame.size(), most_bytes));
    return std::string(start.begin(), std::ranges::find(start, '\n'));
  };
  if (stage == Stage::kOtherBuild && holder.empty()) {
    holder = "the worker " + first_line();
    if (scheduler) scheduler->other_build(printable(first_line()));
  } else if (stage == Stage::kOtherBuild) {
    // It is still a witness.
    const std::string shown = first_line(kMaxBookmarkBytes);
    const net::ByteView bar_list = frame.subspan(std::min(frame.size(), shown.size() + 1));
    coordinator_.exchange_bookmark(shown, holder);
    coordinator_.exchange_bar_list({bar_list.begin(), bar_list.end()}, holder);
    close(link);
  } else if (stage == Stage::kUnnamed) {
    stage = Stage::kUnshown;
    holder = "the worker " + first_line();
  } else if (stage == Stage::kUnshown) {
    stage = Stage::kNamed;
    bookmark = first_line(kMaxBookmarkBytes);
    beat_on(link, links_.at(link));
  } else if (const auto message = reader.take(frame)) {
    receive(link, fleet::decode_from_worker(*message));
  } else if (scheduler) {
    scheduler->receive(link, fleet::Pulse{});
  }
}

void Fleet::receive(net::LinkId link, fleet::FromWorker message) {
  const WorkerLink& state = links_.at(link);
  if (const auto* shown = std::get_if<fleet::BarList>(&message)) {
    send(link, fleet::Beat{token_, "", coordinator_.exchange_bar_list(shown->text, state.holder),
                           std::string(seal_of(shown->text))});
  } else if (const auto* testimony = std::get_if<fleet::Testimony>(&message)) {
    orphan_until_ms_.erase(link);
    if (testimony->is_orphan) orphan_until_ms_[link] = now_ms() + 2 * fleet::kBeatMs;
    coordinator_.hear(*testimony);
  } else if (scheduler) {
    scheduler->receive(link, std::move(message));
  }
}

void Fleet::on_close(net::LinkId link, const std::string& /*why*/) {
  links_.erase(link);
  orphan_until_ms_.erase(link);
  if (scheduler) scheduler->closed(link);
}

void Fleet::send(fleet::LinkId link, const fleet::ToWorker& message) {
  const auto state = links_.find(link);
  if (state == links_.end()) return;
  const auto* assign = std::get_if<fleet::Assign>(&message);
  fleet::send_in_fragments(endpoint_, link,
                           assign == nullptr
                               ? fleet::encode(message)
                               : fleet::encode(abridger_.abridge(*assign, state->second.last_group)));
}

void Fleet::close(fleet::LinkId link) {
  endpoint_.close(link);
  links_.erase(link);
  orphan_until_ms_.erase(link);
}

void Fleet::log(const std::string& line) { spdlog::info("{}", printable(line)); }

}  // namespace ringcheck
