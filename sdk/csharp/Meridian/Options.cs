using System;

namespace Meridian
{
    /// <summary>Configures a <see cref="Client"/>, which copies it.</summary>
    public sealed class ClientOptions
    {
        /// <summary>The node that the client uses while it is healthy. The default is the one that the cluster advises.</summary>
        public string? PreferredAddress { get; set; }

        /// <summary>Keeps the client to the configured addresses. Set it if those that the nodes advertise are unreachable, as behind a load balancer.</summary>
        public bool DisableRouting { get; set; }

        /// <summary>How long a call is retried before its outcome is unknown, unless the request sets TimeoutMs.</summary>
        public TimeSpan RequestTimeout { get; set; } = TimeSpan.FromSeconds(30);

        /// <summary>How long the node may answer neither calls nor pings before another is tried. Up to a quarter of it is added as jitter.</summary>
        public TimeSpan FailoverTimeout { get; set; } = TimeSpan.FromMilliseconds(200);

        /// <summary>Bounds the calls whose handlers have not run, as does <see cref="MaxPendingBytes"/>. Session calls are exempt.</summary>
        public int MaxPendingCount { get; set; } = 8192;

        public long MaxPendingBytes { get; set; } = 64 << 20;

        /// <summary>After a 2xx code, the delay doubles from this to <see cref="MaxBackoff"/>, with jitter.</summary>
        public TimeSpan MinBackoff { get; set; } = TimeSpan.FromMilliseconds(10);

        public TimeSpan MaxBackoff { get; set; } = TimeSpan.FromSeconds(1);

        /// <summary>Ends a call at the 2xx code of that attempt. 0 means no limit.</summary>
        public int MaxAttemptCount { get; set; }

        internal ClientOptions CopyIfValid()
        {
            ValidateDuration(nameof(RequestTimeout), RequestTimeout);
            ValidateDuration(nameof(FailoverTimeout), FailoverTimeout);
            ValidateDuration(nameof(MinBackoff), MinBackoff);
            ValidateDuration(nameof(MaxBackoff), MaxBackoff);
            if (MaxBackoff < MinBackoff) throw new ArgumentException($"MaxBackoff is {MaxBackoff}, expected at least MinBackoff, {MinBackoff}");
            if (MaxPendingCount < 1 || MaxPendingBytes < 1 || MaxAttemptCount < 0)
                throw new ArgumentException($"MaxPendingCount is {MaxPendingCount}, MaxPendingBytes {MaxPendingBytes} and MaxAttemptCount {MaxAttemptCount}, expected at least 1, 1 and 0");
            return (ClientOptions)MemberwiseClone();
        }

        internal static void ValidateDuration(string name, TimeSpan value)
        {
            if (value.TotalMilliseconds is < 1 or > int.MaxValue) throw new ArgumentException($"{name} is {value}, expected 1 to 2^31 - 1 ms");
        }
    }

    /// <summary>Configures a <see cref="Session"/>, which copies it. The callbacks run in <see cref="Client.RunHandlers()"/>.</summary>
    public sealed class SessionOptions
    {
        public ulong Location { get; set; }

        /// <summary>How long the session survives without a renewal.</summary>
        public TimeSpan Timeout { get; set; } = TimeSpan.FromSeconds(10);

        /// <summary>
        /// Lets the session open while a shard is down, although the location's earlier sessions may still commit there.
        /// It is off by default, because the old process could then still act (journal/design/session-fences.md).
        /// </summary>
        public bool AcceptPartialFence { get; set; }

        /// <summary>Runs once for a stale lease, before the handler of any action that is refused for it. The instance must stop using the account's items.</summary>
        public Action<V1.Lease>? OnLeaseLost { get; set; }

        /// <summary>
        /// Runs once when the instance must stop using the session. With code 301 all its leases are lost. With another code its credential
        /// was refused: the session sends nothing more, but its leases last until it expires, and an action with an unknown outcome may still commit.
        /// </summary>
        public Action<V1.Error>? OnRevoked { get; set; }

        /// <summary>If set, gets each change that others make to a leased account, once and in that account's order.</summary>
        public Action<V1.Notification>? OnNotification { get; set; }

        /// <summary>Is required with <see cref="OnNotification"/>. The game must read its leased accounts in the gap again, with their status.</summary>
        public Action<Gap>? OnGap { get; set; }

        /// <summary>While this many notifications wait for <see cref="Client.RunHandlers()"/>, a gap replaces the later ones.</summary>
        public int MaxQueuedNotificationCount { get; set; } = 1 << 16;

        internal SessionOptions CopyIfValid()
        {
            ClientOptions.ValidateDuration(nameof(Timeout), Timeout);
            if (OnNotification == null != (OnGap == null)) throw new ArgumentException("expected both OnNotification and OnGap, or neither");
            return (SessionOptions)MemberwiseClone();
        }
    }
}
