using System;
using System.Collections.Generic;
using System.Linq;

namespace Meridian.Internal
{
    /// <summary>Orders the addresses that a client may dial: those of its options, and those that its node advises.</summary>
    internal sealed class AddressBook
    {
        private readonly bool _ignoresAdvice;
        // _configured starts with _preferred, which has at most one element.
        private readonly List<string> _preferred = new(), _configured;
        private List<string> _advised = new();
        // The OwnAddress of the latest advice. The client may have dialed that node under another name.
        private string _homeAddress = "";
        // Set once the client has connected to a node at the address that this advertises.
        private bool _reachesAdvised;
        private uint _trialCount;

        public AddressBook(Credentials credentials, ClientOptions options)
        {
            if (options.PreferredAddress is { Length: > 0 } preferred) _preferred.Add(preferred);
            (_ignoresAdvice, _configured) = (options.DisableRouting, _preferred.Union(Clock.Shuffle(credentials.Addresses)).ToList());
            if (_configured.Count == 0) throw new ArgumentException("the credentials have no addresses");
            if (_configured.Find(address => Connection.ParseAddress(address) == null) is { } invalid)
                throw new ArgumentException($"address is \"{invalid}\", expected host:port");
        }

        public bool HasSeveral => _configured.Count > 1 || _advised.Count > 1;

        public bool FollowsAdvice => _preferred.Count == 0 && !_ignoresAdvice;

        /// <summary>The address that the client uses while its node is healthy.</summary>
        public string Best => FollowsAdvice && _advised.Count > 0 ? _advised[0] : _configured[0];

        public bool IsPreferred(string address) => _preferred.Contains(address);

        public void ApplyAdvice(Connection home)
        {
            if (_ignoresAdvice || home.Advice.OwnAddress.Length == 0) return;
            (_advised, _homeAddress) = (home.Advice.Addresses.Distinct().ToList(), home.Advice.OwnAddress);
            _reachesAdvised |= home.Address == home.Advice.OwnAddress;
        }

        /// <summary>
        /// Returns the addresses for one round of dials, the best first. Behind a load balancer each advised address may cost a timeout,
        /// so a client that has reached none tries only one, and that last. It prefers another node's.
        /// </summary>
        public List<string> ListAll()
        {
            if (_reachesAdvised || _advised.Count == 0) return _preferred.Union(_advised).Union(_configured).ToList();
            List<string> trials = _advised.Where(address => address != _homeAddress).DefaultIfEmpty(_homeAddress).ToList();
            return _configured.Union(new[] { trials[(int)(_trialCount++ % trials.Count)] }).ToList();
        }

        /// <summary>Returns the other addresses in cyclic order, so that repeated failovers try all of them.</summary>
        public List<string> ListAfter(string address)
        {
            List<string> all = ListAll();
            int index = all.IndexOf(address);
            return all.Skip(index + 1).Concat(all.Take(index)).ToList();
        }
    }
}
