#include "coordinator/api/stages.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <optional>

namespace ringcheck::coordinator {
namespace {

namespace asio = boost::asio;

constexpr Duration kDuePollGap = 20ms;
constexpr Duration kTurnPollGap = 250ms;

// After a write, the refusal's own status would say that nothing was saved.
Response refusal_of_stage(const Response& stage) {
  const Refusal refusal = current_refusal();
  if (!stage.saved) return refusal_response(refusal);
  Refusal unknown(kFateUnknown, fmt::format("it is saved, but: {}", refusal.what()));
  unknown.keys = stage.keys;
  return refusal_response(unknown);
}

bool is_wanted(const Request& request) {
  try {
    request.check_wanted();
    return true;
  } catch (const Refusal&) {
    return false;
  }
}

}  // namespace

uint64_t Stages::room_for_answer(const std::string& user, Work work) const {
  if (work == Work::kStore || answers_.has_room(user)) return UINT64_MAX;
  return answers_.held(user) < kAssuredBytesOfUser ? 2 * kAnswerPieceBytes : 0;
}

// The log holds a revocation before all that came after it, so a token that is still valid once an answer has
// been read from the log was valid for all that the answer tells. A write that was saved under a valid token
// gets its answer in any case.
Response Stages::perform(const Request& request, const Response& stage, uint64_t room_bytes) const {
  try {
    request.check_wanted();
    if (!stage.saved) service_.check_caller(request);
    Response response = room_bytes > 0 ? stage.later() : Response();
    if (response.body.size() >= room_bytes) throw Refusal(kBusy, "too many answers are waiting to be read");
    if (!stage.saved && !response.saved) service_.check_caller(request);
    return response;
  } catch (const std::exception&) {
    return refusal_of_stage(stage);
  }
}

asio::awaitable<Response> Stages::run(const Request& request, Response stage,
                                      const std::function<asio::awaitable<void>()>& meanwhile) {
  asio::steady_timer timer(io_);
  for (const auto end = Clock::now() + stage.hold;
       Clock::now() < end && !stage.due() && is_wanted(request);) {
    timer.expires_after(kDuePollGap);
    co_await timer.async_wait(asio::use_awaitable);
    co_await meanwhile();
  }

  const std::string& user = request.caller.user;
  Lane& lane = lanes_.at(static_cast<size_t>(stage.work));
  std::optional<Response> answer;
  std::optional<Holdings::Share> share;
  const uint64_t place = lane.turns.join(user, [&] {
    asio::post(lane.threads, [&, room_bytes = room_for_answer(user, stage.work)] {
      Response made = perform(request, stage, room_bytes);
      stage.later = nullptr;  // What it holds may be slow to destroy.
      asio::post(io_, [&, made = std::move(made)]() mutable {
        share.emplace(answers_, user, made.body.size());
        answer = std::move(made);
        lane.turns.give_back(user);
        timer.cancel();
      });
    });
  });
  while (!answer) {
    boost::system::error_code error;
    timer.expires_after(kTurnPollGap);
    co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, error));
    if (answer) break;
    if (!is_wanted(request) && lane.turns.leave(user, place)) co_return perform(request, stage, 0);
    co_await meanwhile();
  }
  co_return std::move(*answer);
}

}  // namespace ringcheck::coordinator
