#include "net/names.h"

#include <mutex>
#include <thread>

namespace ringcheck::net {
namespace {

constexpr std::chrono::milliseconds kWaitForFreshAnswer{300};
constexpr std::chrono::milliseconds kLongestLookUpPoll{50};

struct KnownHost {
  std::mutex mutex;
  bool is_being_asked = false;
  FoundHost last;
};

std::shared_ptr<KnownHost> known_host(const Address& address) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<KnownHost>> hosts;
  const std::lock_guard lock(mutex);
  std::shared_ptr<KnownHost>& host = hosts[address.text()];
  if (!host) host = std::make_shared<KnownHost>();
  return host;
}

void begin_to_ask(const std::shared_ptr<KnownHost>& host, const Address& address,
                  FoundHost (*ask)(const Address&)) {
  const std::lock_guard lock(host->mutex);
  if (host->is_being_asked) return;
  try {
    std::thread([=] {
      FoundHost found = ask(address);
      const std::lock_guard lock(host->mutex);
      if (!found.error || host->last.endpoints.empty()) host->last = std::move(found);
      host->is_being_asked = false;
    }).detach();
    host->is_being_asked = true;
  } catch (const std::system_error&) {
    if (host->last.endpoints.empty()) host->last.error = asio::error::try_again;
  }
}

}  // namespace

boost::system::error_code look_up_error(int failure) {
  switch (failure) {
    case EAI_AGAIN:
      return asio::error::host_not_found_try_again;
    case EAI_FAIL:
      return asio::error::no_recovery;
    case EAI_MEMORY:
      return asio::error::no_memory;
    case EAI_SYSTEM:
      return {errno != 0 ? errno : EIO, boost::system::system_category()};
    default:
      return asio::error::host_not_found;
  }
}

FoundHost ask_name_servers(const Address& address) {
  const std::string port = std::to_string(address.port);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int failure = getaddrinfo(address.host.c_str(), port.c_str(), &hints, &list))
    return {{}, look_up_error(failure)};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owned(list, freeaddrinfo);
  return {tcp::resolver::results_type::create(list, address.host, port), {}};
}

// It polls, since the look-up may outlast the caller's io_context.
awaitable<FoundHost> look_up(Address address, FoundHost (*ask)(const Address&)) {
  boost::system::error_code is_name;
  const asio::ip::address number = asio::ip::make_address(address.host, is_name);
  if (!is_name)
    co_return FoundHost{tcp::resolver::results_type::create(tcp::endpoint(number, address.port), "", ""), {}};

  const std::shared_ptr<KnownHost> host = known_host(address);
  begin_to_ask(host, address, ask);
  asio::steady_timer timer(co_await asio::this_coro::executor);
  const auto stale_will_do_at = std::chrono::steady_clock::now() + kWaitForFreshAnswer;
  for (std::chrono::milliseconds gap{1};; gap = std::min(2 * gap, kLongestLookUpPoll)) {
    timer.expires_after(gap);
    co_await timer.async_wait(use_awaitable);
    const std::lock_guard lock(host->mutex);
    if (!host->is_being_asked || (!host->last.endpoints.empty() && timer.expiry() > stale_will_do_at))
      co_return host->last;
  }
}

}  // namespace ringcheck::net
