#include "network.h"

#include <asio/post.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "tcp_dial.h"

// Asio calls this where it would throw. The SDK uses its overloads with error codes, so that leaves a lack of memory, of threads
// or of the descriptors of the event loop.
template <typename Exception>
void asio::detail::throw_exception(const Exception& exception
#ifdef ASIO_SOURCE_LOCATION_PARAM
                                       ASIO_SOURCE_LOCATION_PARAM
#endif
) {
  std::fprintf(stderr, "meridian: %s\n", exception.what());
  std::abort();
}

namespace meridian::internal {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// Each ALPN name follows its length. With the first, the node's empty frames show that a large request is reaching it.
constexpr std::string_view kProtocolList = "\x19meridian/1+upload-reports\x0ameridian/1";
constexpr std::size_t kHeaderBytes = 4;
constexpr std::size_t kMaxFrameBytes = 1 << 30;
constexpr std::size_t kMinReadBytes = 16 << 10;
constexpr std::size_t kMaxIdleBufferBytes = 256 << 10;

struct HostAndPort {
  std::string host;
  std::uint16_t port;
};

std::optional<HostAndPort> parse_address(std::string_view address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index == address.npos || colon_index == 0) return std::nullopt;
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(address.data() + colon_index + 1, address.data() + address.size(), port);
  if (error != std::errc() || end != address.data() + address.size()) return std::nullopt;
  return HostAndPort{std::string(host), port};
}

}  // namespace

bool is_valid_address(const std::string& address) { return parse_address(address).has_value(); }

struct EventLoop::State {
  std::string server_name, formation_id, token;
  // Once a node has passed, a failed verification shows only that an address is stale.
  bool has_verified_node = false;
  // These have the IP address of the latest connection, and that of the latest one that failed, for each dialed address.
  std::map<std::string, Tcp::endpoint> connected_endpoints, failed_endpoints;
  asio::ssl::context tls{asio::ssl::context::tls_client};
  asio::io_context context{1};
  Resolver resolver{context};
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

std::string EventLoop::set_credentials(const Credentials& credentials) {
  if (credentials.cluster_id.empty()) return "cluster_id is empty";
  state_->server_name = credentials.get_server_name();
  state_->formation_id = credentials.formation_id;
  state_->token = credentials.token;
  asio::error_code error;
  state_->tls.add_certificate_authority(asio::buffer(credentials.ca_certificate), error);
  if (error || credentials.ca_certificate.empty()) return "ca_certificate holds no PEM certificate";
  state_->tls.set_verify_mode(asio::ssl::verify_peer);
  SSL_CTX* tls = state_->tls.native_handle();
  const auto* protocols = reinterpret_cast<const unsigned char*>(kProtocolList.data());
  // Unlike the other two, SSL_CTX_set_alpn_protos returns 0 on success.
  if (!SSL_CTX_set_min_proto_version(tls, TLS1_3_VERSION) ||
      !X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(tls), state_->server_name.data(), state_->server_name.size()) ||
      SSL_CTX_set_alpn_protos(tls, protocols, kProtocolList.size()) != 0) {
    return "OpenSSL cannot verify the name " + state_->server_name + " with TLS 1.3";
  }
  return "";
}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  const auto work = asio::make_work_guard(state_->context);
  state_->context.run();
}

void EventLoop::post(std::function<void()> callback) { asio::post(state_->context, std::move(callback)); }

void EventLoop::stop() { state_->context.stop(); }

struct Timer::State {
  asio::steady_timer timer;
  std::function<void()> callback;
  Time deadline = kNever;
  // Asio cannot cancel a wait that has already expired, so each wait has a number.
  std::uint64_t wait_count = 0;
};

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : state_(std::make_shared<State>(State{asio::steady_timer(loop.state_->context), std::move(callback)})) {}

Timer::~Timer() { set_deadline(kNever); }

Time Timer::get_deadline() const { return state_->deadline; }

void Timer::set_deadline(Time deadline) {
  if (deadline == state_->deadline) return;
  state_->deadline = deadline;
  state_->wait_count++;
  state_->timer.expires_at(deadline);
  if (deadline == kNever) return;
  state_->timer.async_wait([state = state_, wait_count = state_->wait_count](asio::error_code) {
    if (wait_count != state->wait_count) return;
    state->deadline = kNever;
    state->callback();
  });
}

// Each pending operation owns the state. After close, their completions do nothing.
struct Connection::State : std::enable_shared_from_this<State> {
  // Reports each read of the socket that ends no frame. On a slow link, one TLS record takes longer than a failover timeout.
  struct Socket : Tcp::socket {
    explicit Socket(State& state) : Tcp::socket(state.loop_state.context), owner(state) {}

    template <typename Buffers, typename Handler>
    void async_read_some(const Buffers& buffers, Handler&& handler) {
      Tcp::socket::async_read_some(buffers, [state = owner.shared_from_this(), next = std::forward<Handler>(handler)](
                                                asio::error_code error, std::size_t byte_count) mutable {
        const std::uint64_t earlier_count = state->frame_count;
        next(error, byte_count);
        if (byte_count > 0 && state->listener && state->frame_count == earlier_count)
          state->listener->handle_partial_frame(state->owner, state->input_bytes);
      });
    }

    State& owner;
  };

  State(EventLoop& event_loop, Connection& connection, Listener& first_listener)
      : loop(event_loop),
        loop_state(*loop.state_),
        owner(connection),
        listener(&first_listener),
        stream(*this, loop_state.tls),
        timeout(loop, [this] { fail({"timeout"}); }) {}

  // Returns a completion handler that passes an operation's value to next, unless it failed or the connection is closed.
  template <typename Next>
  auto continue_with(Next next) {
    return [self = shared_from_this(), next](asio::error_code error, auto&&... value) {
      if (error) self->fail({error.message()});
      if (self->listener) next(value...);
    };
  }

  void close() {
    listener = nullptr;
    timeout.set_deadline(kNever);
    if (dial) dial->cancel();
    asio::error_code ignored;
    stream.lowest_layer().close(ignored);
  }

  void fail(ConnectionError error) {
    Listener* notified = listener;
    if (!notified) return;
    if (const long result = SSL_get_verify_result(stream.native_handle()); result != X509_V_OK) {
      error = {"certificate is not valid for " + loop_state.server_name + ": " + X509_verify_cert_error_string(result),
               !loop_state.has_verified_node};
    }
    const auto self = shared_from_this();
    close();
    notified->handle_error(owner, error);
  }

  void resolve_address() {
    const auto target = parse_address(owner.address_);
    if (!target) return fail({"the address is not host:port"});
    timeout.set_deadline(handshake_deadline);
    asio::error_code error;
    const auto ip_address = asio::ip::make_address(target->host, error);
    if (!error) return connect_socket({Tcp::endpoint(ip_address, target->port)});
    // A lookup that hangs does not keep the connections that have timed out.
    loop_state.resolver.resolve_host(
        target->host, std::to_string(target->port),
        [weak = weak_from_this()](asio::error_code lookup_error, const std::vector<Tcp::endpoint>& endpoints) {
          const auto self = weak.lock();
          if (self && lookup_error) self->fail({lookup_error.message()});
          if (self && self->listener) self->connect_socket(endpoints);
        });
  }

  void connect_socket(const std::vector<Tcp::endpoint>& endpoints) {
    if (endpoints.empty()) return fail({"the host has no IP address"});
    timeout.set_deadline(std::min(handshake_deadline, Clock::now() + TcpDial::kTimeout));
    // close cancels the dial, so its callback does not outlive this.
    dial = std::make_shared<TcpDial>(loop, loop_state.context,
                                     order_endpoints(endpoints, loop_state.failed_endpoints[owner.address_]),
                                     [this](asio::error_code error, Tcp::socket& socket, const Tcp::endpoint& connected) {
                                       if (error) return fail({error.message()});
                                       static_cast<Tcp::socket&>(stream.next_layer()) = std::move(socket);
                                       loop_state.connected_endpoints[owner.address_] = connected;
                                       start_handshake();
                                     });
    dial->start_attempt();
  }

  void start_handshake() {
    timeout.set_deadline(handshake_deadline);
    asio::error_code ignored;  // The handshake reports a broken socket.
    stream.lowest_layer().set_option(Tcp::no_delay(true), ignored);
    SSL_ctrl(stream.native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, loop_state.server_name.data());
    stream.async_handshake(asio::ssl::stream_base::client, continue_with([this] { finish_handshake(); }));
  }

  // The serial number of the certificate's subject names the formation. It is empty before the cluster has formed.
  void finish_handshake() {
    char formation_id[128] = "";
    X509* certificate = sk_X509_value(SSL_get_peer_cert_chain(stream.native_handle()), 0);
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_serialNumber, formation_id, sizeof formation_id);
    std::string& pinned_id = loop_state.formation_id;
    if (pinned_id.empty()) pinned_id = formation_id;
    if (pinned_id != formation_id) {
      return fail({std::string("the node has the formation_id \"") + formation_id + "\", expected \"" + pinned_id + "\"",
                   !loop_state.has_verified_node});
    }
    loop_state.has_verified_node = true;
    write_frame(loop_state.token);
    read_input();
  }

  void write_frame(std::string_view payload) {
    output.clear();
    for (const int shift : {24, 16, 8, 0}) output += static_cast<char>(payload.size() >> shift);
    output += payload;
    is_writing = true;
    // After an error, the read fails the connection once it has the earlier input. That may be the refusal of the credential.
    asio::async_write(stream, asio::buffer(output), [self = shared_from_this()](asio::error_code error, std::size_t) {
      if (!error && self->listener) self->finish_write();
    });
  }

  void finish_write() {
    is_writing = false;
    if (output.capacity() > kMaxIdleBufferBytes) std::string().swap(output);
    if (queued_frames.empty()) return listener->handle_writable(owner);
    write_frame(queued_frames.front());
    queued_frames.pop_front();
  }

  // The buffer grows with the bytes that arrive, not with the length that a header declares.
  void read_input() {
    if (input_bytes == 0 && input.size() > kMaxIdleBufferBytes) input = std::vector<char>();
    if (input.size() - input_bytes < kMinReadBytes) input.resize(2 * input_bytes + kMinReadBytes);
    stream.async_read_some(asio::buffer(input) + input_bytes, continue_with([this](std::size_t byte_count) {
                             input_bytes += byte_count;
                             deliver_frames();
                           }));
  }

  void deliver_frames() {
    std::string_view unread(input.data(), input_bytes);
    while (unread.size() >= kHeaderBytes) {
      std::size_t length = 0;
      for (const char byte : unread.substr(0, kHeaderBytes)) length = length << 8 | static_cast<unsigned char>(byte);
      if (length > kMaxFrameBytes) return fail({"a frame has " + std::to_string(length) + " bytes, limit 1 GiB"});
      if (unread.size() < kHeaderBytes + length) break;
      timeout.set_deadline(kNever);
      frame_count++;
      listener->handle_frame(owner, unread.substr(kHeaderBytes, length));
      if (!listener) return;
      unread.remove_prefix(kHeaderBytes + length);
    }
    if (unread.size() < input_bytes) std::memmove(input.data(), unread.data(), unread.size());
    input_bytes = unread.size();
    if (input_bytes > 0) listener->handle_partial_frame(owner, input_bytes);
    read_input();
  }

  EventLoop& loop;
  EventLoop::State& loop_state;
  // owner is valid while listener is not null.
  Connection& owner;
  Listener* listener;
  asio::ssl::stream<Socket> stream;
  std::shared_ptr<TcpDial> dial;
  Timer timeout;
  Time handshake_deadline = Clock::now() + kHandshakeTimeout;
  std::vector<char> input;
  std::size_t input_bytes = 0;
  std::uint64_t frame_count = 0;
  std::string output;
  // is_writing is also set until the token has been sent.
  bool is_writing = true;
  std::deque<std::string> queued_frames;
};

Connection::Connection(EventLoop& loop, std::string address, Listener& listener)
    : address_(std::move(address)), state_(std::make_shared<State>(loop, *this, listener)) {
  loop.post([state = state_] {
    if (state->listener) state->resolve_address();
  });
}

Connection::~Connection() { state_->close(); }

void Connection::set_listener(Listener& listener) { state_->listener = &listener; }

void Connection::report_failure() {
  state_->loop_state.failed_endpoints[address_] = state_->loop_state.connected_endpoints[address_];
}

void Connection::expect_frame(Duration timeout) { state_->timeout.set_deadline(Clock::now() + timeout); }

void Connection::expect_ping_answer(Duration timeout) {
  if (state_->timeout.get_deadline() != kNever) return;
  queue_frame({});
  expect_frame(timeout);
}

bool Connection::is_writable() const { return !state_->is_writing; }

void Connection::send_frame(std::string_view payload) { state_->write_frame(payload); }

void Connection::queue_frame(std::string_view payload) {
  if (is_writable()) return send_frame(payload);
  if (std::ranges::count(state_->queued_frames, payload) == 0) state_->queued_frames.emplace_back(payload);
}

}  // namespace meridian::internal
