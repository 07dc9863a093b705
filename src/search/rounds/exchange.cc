#include "search/rounds/exchange.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace ringcheck::search {
namespace {

// About how much one call of pump() takes in.
constexpr size_t kPumpBytes = size_t{512} << 10;

}  // namespace

Exchange::Exchange(Links& links, std::span<const MemberId> members, uint32_t self, size_t state_words)
    : links_(links), members_(members), self_(self), state_words_(state_words), streams_(members.size()) {}

Exchange::~Exchange() {
  for (const Stream* stream : neighbours_) {
    stream->link->await(false);
  }
}

void Exchange::arrange(const Grid& grid) {
  grid_ = grid;
  neighbours_.clear();
  const auto open = [&](const std::vector<uint32_t>& peers) {
    Streams streams;
    for (const uint32_t peer : peers) {
      streams_[peer].link = &links_.to(members_[peer], Lane::kLevels);
      streams.push_back(&streams_[peer]);
      if (std::ranges::count(neighbours_, streams.back()) == 0) {
        neighbours_.push_back(streams.back());
      }
    }
    // Members start with different peers, so that the last one is not the last for all.
    std::ranges::rotate(streams, streams.begin() + (std::ranges::upper_bound(peers, self_) - peers.begin()));
    return streams;
  };
  relays_ = open(grid.relays_of(self_));
  feeders_ = open(grid.feeders_of(self_));
  row_streams_ = neighbours_;
  column_streams_ = open(grid.column_of(self_));
  begin_round();
}

// In a short last row, a relay need not be a feeder, nor a feeder a relay.
void Exchange::begin_round() {
  for (Stream* stream : neighbours_) {
    const bool in_column = std::ranges::count(row_streams_, stream) == 0;
    *stream = {.link = stream->link,
               .heard_last = !in_column && std::ranges::count(feeders_, stream) == 0,
               .sent_last = !in_column && std::ranges::count(relays_, stream) == 0};
  }
  stage_ = Stage::kExpanding;
}

std::vector<Route> Exchange::routes(std::span<const uint32_t> owners) const {
  std::vector<Route> routes;
  routes.reserve(owners.size());
  for (const uint32_t owner : owners) {
    routes.push_back(owner == self_ ? kRouteHere : grid_.next_hop(self_, owner));
  }
  return routes;
}

bool Exchange::may_expand() const { return !behind_ && !any_blocked(neighbours_); }

void Exchange::finish(RoundReport report) {
  own_ = std::move(report);
  own_.orders |= pause_ ? kPause : 0U;
  stage_ = Stage::kTellingRelays;
}

bool Exchange::pump(Shard* shard) {
  behind_ = false;
  const Stage before = stage_;
  if (stage_ == Stage::kTellingRelays) {
    end(relays_, shard, own_);
    row_.merge(own_);
    stage_ = Stage::kRelaying;
  }
  // Only the column can hold a relay up, and a column always takes what it is sent: so no cycle of waits.
  bool worked = !any_blocked(column_streams_) && hear(row_streams_, shard, row_);
  worked = hear(column_streams_, shard, column_) || worked;
  if (stage_ == Stage::kRelaying && all_ended(feeders_) && !broken_) {
    end(column_streams_, shard, row_);
    stage_ = Stage::kHearingColumn;
  }
  send_batches(shard);
  for (Stream* stream : neighbours_) {
    gather_answers(*stream, shard);
    if (are_answers_due(*stream)) {
      send(*stream, {}, {});
    }
    stream->link->await(stream->unanswered > 0 || (finished() && !stream->heard_last));
  }
  return worked || stage_ != before;
}

bool Exchange::complete() const {
  return stage_ == Stage::kHearingColumn && all_ended(column_streams_) && !broken_ &&
         std::ranges::none_of(neighbours_, &Stream::unanswered);
}

std::optional<RoundReport> Exchange::take_result() {
  if (!complete()) {
    return std::nullopt;
  }
  RoundReport all = std::exchange(row_, {});
  all.merge(std::exchange(column_, {}));
  ++round_;
  begin_round();
  return all;
}

bool Exchange::all_ended(const Streams& streams) { return std::ranges::all_of(streams, &Stream::heard_last); }

bool Exchange::any_blocked(const Streams& streams) {
  return std::ranges::any_of(streams, [](const Stream* stream) { return stream->link->blocked(); });
}

bool Exchange::hear(const Streams& from, Shard* shard, RoundReport& reports) {
  size_t taken_bytes = 0;
  for (Stream* stream : from) {
    while ((!stream->heard_last || stream->unanswered > 0) && !broken_ && taken_bytes < kPumpBytes) {
      const std::optional<std::string_view> payload = stream->link->peek();
      if (!payload) {
        break;
      }
      taken_bytes += payload->size() + 1;
      broken_ = !take(*stream, *payload, shard, reports);
      stream->link->pop();
    }
  }
  behind_ = behind_ || taken_bytes >= kPumpBytes;
  return taken_bytes > 0;
}

// A payload is: the round, answers, claims, whether it is the last, if so the flow and the report, and
// records.
bool Exchange::take(Stream& stream, std::string_view payload, Shard* shard, RoundReport& reports) {
  Reader reader(payload);
  uint64_t round = 0;
  std::vector<std::string> answers;
  std::string claims;
  bool last = false;
  Tally sent;
  RoundReport report;
  reader(round, answers, claims, last);
  if (last) {
    reader(sent, report);
  }
  const std::string_view records = reader.rest();
  const bool has_batch = !claims.empty() || !records.empty();
  if (!reader.ok() || round != round_ || !report.fits(state_words_) || answers.size() > stream.unanswered ||
      (stream.heard_last && (last || has_batch)) || (shard == nullptr && has_batch)) {
    return false;
  }
  stream.unanswered -= answers.size();
  if (!std::ranges::all_of(answers,
                           [&](const auto& bits) { return shard->take_answer(peer_of(stream), bits); })) {
    return false;
  }
  if (has_batch) {
    const bool from_feeder = &reports == &row_;
    const auto claimed = claims.empty() ? 0 : shard->take_claims(peer_of(stream), claims, from_feeder);
    const auto received = records.empty() ? 0 : shard->receive(records, from_feeder);
    if (!claimed || !received) {
      return false;
    }
    stream.owed += claims.empty() ? 0 : 1;
    stream.heard += {*claimed + *received, checksum(records, checksum(claims, round))};
  }
  if (last) {
    stream.heard_last = true;
    reports.merge(report);
  }
  return !last || stream.heard == sent;
}

void Exchange::gather_answers(Stream& stream, Shard* shard) {
  while (auto answer = shard != nullptr && !broken_ ? shard->next_answer(peer_of(stream)) : std::nullopt) {
    stream.answers.push_back(*std::move(answer));
  }
}

// An answer waits for a message to ride on. Two go by themselves to a peer that may still make claims, which
// need room. Any other peer has use only for all.
bool Exchange::are_answers_due(const Stream& stream) {
  const size_t ready = stream.answers.size();
  return stream.heard_last ? stream.sent_last && ready > 0 && ready == stream.owed : ready > 1;
}

void Exchange::send_batches(Shard* shard) {
  while (std::optional<Batch> batch = shard != nullptr ? shard->next_batch() : std::nullopt) {
    send(streams_[batch->to], *batch, {});
  }
}

void Exchange::end(const Streams& to, Shard* shard, const RoundReport& report) {
  send_batches(shard);
  const std::string encoded = to.empty() ? "" : encode(report);
  for (Stream* stream : to) {
    Batch last;
    if (shard != nullptr) {
      shard->flush(peer_of(*stream));
      last = shard->next_batch().value_or(Batch{});
    }
    gather_answers(*stream, shard);
    send(*stream, last, encoded);
  }
}

void Exchange::send(Stream& stream, const Batch& batch, std::string_view report) {
  if (batch.records > 0) {
    ensure(stream.link != nullptr && !stream.sent_last, "a batch is for a stream that is not open");
    stream.sent += {batch.records, checksum(batch.bytes, checksum(batch.claims, round_))};
    stream.unanswered += batch.claims.empty() ? 0 : 1;
  }
  stream.owed -= stream.answers.size();
  std::string head = encode(round_, std::exchange(stream.answers, {}), batch.claims, !report.empty());
  if (!report.empty()) {
    stream.sent_last = true;
    head.append(encode(stream.sent)).append(report);
  }
  stream.link->send(head, batch.bytes);
}

}  // namespace ringcheck::search
