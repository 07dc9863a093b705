#include "worker/uplink.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "base/build_id.h"
#include "base/error.h"
#include "base/printable.h"
#include "net/secrets.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kUplinkTickMs = 250;
constexpr int64_t kUplinkSilenceMs = 6000;
constexpr int64_t kDialGapMs = 500;
constexpr int64_t kPulseMs = 1500;
constexpr int64_t kListGapMs = 2000;
constexpr int64_t kBreakMs = 2500;
constexpr int64_t kOrphanMs = 7000;
constexpr int64_t kGoodbyeMs = 20;

}  // namespace

Uplink::Uplink(Listing listing, net::EndpointOptions options, std::string name, BookmarkFile bookmark_file,
               const std::string& secret, uint32_t notice_s, Events events)
    : listing_(std::move(listing)),
      name_(std::move(name)),
      bookmark_file_(std::move(bookmark_file)),
      notice_s_(notice_s),
      testimony_{XXH32(secret.data(), secret.size(), 0), static_cast<uint32_t>(net::random_id())},
      events_(std::move(events)),
      endpoint_(loop_.io(), for_fragments(std::move(options)), *this),
      ticker_(loop_.io(), kUplinkTickMs, [this] { tick(); }) {
  for (const net::Address& address : listing_())
    coordinators_.push_back({.address = address, .heard_ms = -kDialGapMs});
  await_signal();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    tick();
    while (!stop.stop_requested()) loop_.turn(kUplinkTickMs);
  });
}

void Uplink::send(LinkId link, const FromWorker& message) {
  if (const auto* report = std::get_if<Report>(&message))
    loop_.post([this, has_work = !report->tasks.empty() || !report->logs.empty()] { has_work_ = has_work; });
  loop_.post([this, link, is_hello = std::holds_alternative<Hello>(message), bytes = encode(message)] {
    spoken_link_ = link;
    spoken_ms_ = net::steady_ms();
    send_in_fragments(endpoint_, link, bytes);
    if (is_hello && exit_) send_in_fragments(endpoint_, link, encode(Goodbye{}));
  });
}

void Uplink::await_signal() {
  signals_.async_wait([this](const boost::system::error_code& error, int signal) {
    if (error) return;
    const bool is_heard =
        spoken_link_ != 0 && std::ranges::count(coordinators_, spoken_link_, &Coordinator::link) > 0;
    say_goodbye(signal == SIGTERM && !exit_ && has_work_ && is_heard);
    await_signal();
  });
}

// Nothing needs flushing.
void Uplink::say_goodbye(bool hands_over) {
  send(spoken_link_, Goodbye{});
  const int64_t wait_ms = std::max(hands_over ? int64_t{notice_s_} * 1000 : 0, kGoodbyeMs);
  exit_.emplace(loop_.io(), wait_ms, [] { std::_Exit(0); });
}

void Uplink::tick() {
  const int64_t now_ms = net::steady_ms();
  // After a pause of this process, what the coordinators sent meanwhile has not been read yet.
  const bool paused = now_ms - std::exchange(ticked_ms_, now_ms) > kPulseMs;
  for (Coordinator& coordinator : coordinators_) {
    if (coordinator.link != 0 && !paused && now_ms - coordinator.heard_ms > kUplinkSilenceMs) {
      endpoint_.close(coordinator.link);
      drop(coordinator, "no answer");
    }
    if (coordinator.link == 0 && now_ms - coordinator.heard_ms >= kDialGapMs) {
      if (!coordinator.complaint.empty() && !relisting_ && now_ms - listed_ms_ >= kListGapMs) relist();
      coordinator.link = endpoint_.dial(coordinator.address);
      coordinator.heard_ms = now_ms;
      // A coordinator of another build reads no more than these two frames.
      const bool list_fits = bookmark_.size() + bar_list_.size() < kFragmentBytes;
      for (const std::string& text : {name_, bookmark_ + '\n' + (list_fits ? bar_list_ : "")})
        endpoint_.send(coordinator.link, net::Bytes(text.begin(), text.end()));
    }
  }
  if (now_ms - spoken_ms_ > kPulseMs) send(spoken_link_, Pulse{events_.stalled_s()});
}

void Uplink::relist() {
  relisting_ = true;
  lister_.add([this] {
    std::vector<net::Address> addresses;
    try {
      addresses = listing_();
    } catch (const InputError& error) {
      spdlog::debug("keeping the last addresses of the coordinators: {}", error.what());
    }
    loop_.post([this, addresses = std::move(addresses)] {
      for (size_t index = 0; index < std::min(addresses.size(), coordinators_.size()); ++index) {
        coordinators_[index].address = addresses[index];
      }
      listed_ms_ = net::steady_ms();
      relisting_ = false;
    });
  });
}

// The next beat leads to another try, should the disk be busy now.
void Uplink::keep(LinkId link, const Beat& beat) {
  if (beat.bar_list && beat.replaced_seal == seal_of(bar_list_)) bar_list_ = *beat.bar_list;
  if (names_another_list(beat.bookmark, bar_list_))
    send_in_fragments(endpoint_, link, encode(BarList{bar_list_}));
  if (!beat.bookmark.empty()) bookmark_ = beat.bookmark;
  if (std::exchange(keeping_, true) && !beat.bar_list) return;
  keeper_.add([this, bookmark = bookmark_, bar_list = bar_list_] {
    bookmark_file_.keep_bar_list(bar_list);
    bookmark_file_.keep(bookmark);
    loop_.post([this] { keeping_ = false; });
  });
}

// Each complaint is logged once, not at every retry.
void Uplink::drop(Coordinator& coordinator, const std::string& why) {
  // A scheduler dismisses a worker by closing its link. So does one that dies, but no beat of it follows.
  may_be_dismissed_ |= exit_ && coordinator.link == spoken_link_;
  const auto is_other = [&](const Coordinator& other) {
    return &other != &coordinator && other.link != 0 && other.complaint.empty();
  };
  if (may_be_dismissed_ && (!has_work_ || std::ranges::none_of(coordinators_, is_other))) std::_Exit(0);
  if (coordinator.complaint != why)
    spdlog::warn("coordinator {}: {}", coordinator.address.text(), printable(why));
  coordinator.complaint = why;
  coordinator.reader = {};
  coordinator.last_group = {};
  coordinator.was_told_orphan = false;
  events_.closed(std::exchange(coordinator.link, 0));
}

Uplink::Coordinator& Uplink::behind(LinkId link) {
  return *std::ranges::find(coordinators_, link, &Coordinator::link);
}

void Uplink::on_open(net::LinkId link, const net::Identity& peer) {
  behind(link).build = peer.build;
  behind(link).steady_since_ms = net::steady_ms();
}

// A worker that was cut off from all knows nothing against the scheduler until it has had time to dial again.
void Uplink::testify(Coordinator& coordinator) {
  testimony_.is_orphan = coordinator.was_told_orphan =
      coordinator.heard_ms - std::max(led_ms_, coordinator.steady_since_ms) > kOrphanMs;
  send_in_fragments(endpoint_, coordinator.link, encode(testimony_));
}

void Uplink::on_frame(net::LinkId link, net::ByteView frame) {
  Coordinator& coordinator = behind(link);
  if (coordinator.build != build_id()) return;
  const int64_t now_ms = net::steady_ms();
  if (now_ms - std::exchange(coordinator.heard_ms, now_ms) > kBreakMs) coordinator.steady_since_ms = now_ms;
  coordinator.complaint.clear();
  const auto bytes = coordinator.reader.take(frame);
  if (!bytes) return;
  ToWorker message = decode_to_worker(*bytes);
  restore_group(message, coordinator.last_group);
  const auto* beat = std::get_if<Beat>(&message);
  if (beat != nullptr && beat->token != 0) {
    if (may_be_dismissed_ && beat->token == token_) std::_Exit(0);
    if (beat->token > token_) may_be_dismissed_ = false;
    if (!may_be_dismissed_) token_ = beat->token;
  }
  if (beat == nullptr || beat->token != 0) {
    led_ms_ = now_ms;
    for (Coordinator& other : coordinators_) {
      if (other.was_told_orphan) testify(other);
    }
    if (beat != nullptr) keep(link, *beat);
  }
  if (beat != nullptr && beat->ended) {
    learn(testimony_.ended, *beat->ended);
    testify(coordinator);
  }
  events_.message(link, std::move(message));
}

void Uplink::on_close(net::LinkId link, const std::string& why) {
  Coordinator& coordinator = behind(link);
  const std::string build = std::exchange(coordinator.build, "");
  drop(coordinator, build.empty() || build == build_id()
                        ? why
                        : fmt::format("it is of another build, {}; this worker is {}", build, build_id()));
}

}  // namespace ringcheck::fleet
