using System;
using System.IO;
using System.Linq;
using System.Net.Security;
using System.Reflection;
using System.Security.Authentication;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;
using System.Text.RegularExpressions;

namespace Meridian.Internal
{
    /// <summary>Runs TLS handshakes, and accepts only the nodes of one cluster and formation. Any thread may use it.</summary>
    internal sealed class NodeVerifier
    {
        // SslProtocols.Tls13, which .NET Standard does not name.
        private const SslProtocols Tls13 = (SslProtocols)12288;
        private const string MonoTypeFormat = "Mono.Security.Interface.{0}, Mono.Security, Version=4.0.0.0, Culture=neutral, PublicKeyToken=0738eb9f132ed756";

        private static readonly bool IsMono = Type.GetType("Mono.Runtime") != null;

        // There are two while the cluster rotates its authority.
        private readonly X509Certificate2[] _authorities;
        private readonly string _serverName;
        private string _formationId;
        // Once a node has passed, a failed verification shows only that an address is stale.
        private volatile bool _hasVerifiedNode;

        public NodeVerifier(Credentials credentials)
        {
            if (credentials.ClusterId.Length == 0) throw new ArgumentException("cluster_id is empty");
            // This name selects the framed protocol, since Mono has no ALPN.
            (_serverName, _formationId) = ($"framed.{credentials.ClusterId}.meridian", credentials.FormationId);
            try
            {
                _authorities = Regex.Matches(credentials.CaCertificate, "-----BEGIN CERTIFICATE-----([^-]+)").Cast<Match>()
                    .Select(match => new X509Certificate2(Convert.FromBase64String(match.Groups[1].Value))).ToArray();
                if (_authorities.Length == 0) throw new FormatException();
            }
            catch (Exception error) when (error is FormatException or CryptographicException)
            {
                throw new ArgumentException("ca_certificate holds no PEM certificate", error);
            }
        }

        /// <exception cref="ConnectionException">The node failed verification, or the handshake failed.</exception>
        public SslStream RunHandshake(Stream socket)
        {
            var handshake = new Handshake(this);
            SslStream stream = IsMono ? CreateMonoStream(socket, handshake) : new SslStream(socket, false, handshake.VerifyCertificate);
            try
            {
                stream.AuthenticateAsClient(_serverName, null, IsMono ? SslProtocols.Tls12 : SslProtocols.Tls12 | Tls13, false);
            }
            catch (Exception error) when (handshake.Refusal != null || error is AuthenticationException)
            {
                stream.Dispose();
                if (handshake.Refusal != null) throw new ConnectionException(handshake.Refusal, !_hasVerifiedNode);
                throw new ConnectionException($"TLS handshake: {error.GetBaseException().Message.Trim()} (a runtime without TLS 1.3, such as Mono, needs nodes with --allow-tls12)");
            }
            _hasVerifiedNode = true;
            return stream;
        }

        // Mono's X509Chain cannot verify an ECDSA signature. Its TLS library can, but takes the authority only through these types.
        private SslStream CreateMonoStream(Stream socket, Handshake handshake)
        {
            static Type GetMonoType(string name) => Type.GetType(string.Format(null, MonoTypeFormat, name), true);
            Type settingsType = GetMonoType("MonoTlsSettings");
            object settings = Activator.CreateInstance(settingsType);
            settingsType.GetProperty("TrustAnchors").SetValue(settings, new X509CertificateCollection(_authorities));
            settingsType.GetProperty("UseServicePointManagerCallback").SetValue(settings, false);
            MethodInfo callback = typeof(Handshake).GetMethod(nameof(Handshake.VerifyMonoCertificate)).MakeGenericMethod(GetMonoType("MonoSslPolicyErrors"));
            settingsType.GetProperty("RemoteCertificateValidationCallback").SetValue(settings,
                Delegate.CreateDelegate(GetMonoType("MonoRemoteCertificateValidationCallback"), handshake, callback));
            object provider = GetMonoType("MonoTlsProviderFactory").GetMethod("GetProvider", Type.EmptyTypes).Invoke(null, null);
            object stream = GetMonoType("MonoTlsProvider").GetMethod("CreateSslStream").Invoke(provider, new[] { socket, false, settings });
            return (SslStream)GetMonoType("IMonoSslStream").GetProperty("SslStream").GetValue(stream);
        }

        private bool IsSignedByAuthority(X509Certificate certificate)
        {
            using var chain = new X509Chain();
            using var leaf = new X509Certificate2(certificate.GetRawCertData());
            chain.ChainPolicy.RevocationMode = X509RevocationMode.NoCheck;
            chain.ChainPolicy.ExtraStore.AddRange(_authorities);
            chain.Build(leaf);
            return chain.ChainStatus.All(status => status.Status == X509ChainStatusFlags.UntrustedRoot) && chain.ChainElements.Count == 2 &&
                _authorities.Any(authority => authority.RawData.SequenceEqual(chain.ChainElements[1].Certificate.RawData));
        }

        // Returns why the node is refused, or null. The serial number of the subject names the formation, once the cluster has formed.
        private string? FindRefusal(X509Certificate? certificate, bool isValid)
        {
            if (!isValid || certificate == null || _authorities.All(authority => authority.Subject != certificate.Issuer)) return $"the certificate is not valid for {_serverName}";
            string formationId = Regex.Match(certificate.Subject, @"(?:SERIALNUMBER|2\.5\.4\.5)=([^,]+)", RegexOptions.IgnoreCase).Groups[1].Value;
            lock (_authorities)
            {
                if (_formationId.Length == 0) _formationId = formationId;
                return formationId == _formationId ? null : $"the node has the formation_id \"{formationId}\", expected \"{_formationId}\"";
            }
        }

        private sealed class Handshake
        {
            private readonly NodeVerifier _verifier;

            public Handshake(NodeVerifier verifier) => _verifier = verifier;

            public string? Refusal { get; private set; }

            // The system does not know the authority, so its chain errors mean nothing.
            public bool VerifyCertificate(object sender, X509Certificate certificate, X509Chain chain, SslPolicyErrors errors) =>
                Accept(certificate, (errors & ~SslPolicyErrors.RemoteCertificateChainErrors) == 0 && _verifier.IsSignedByAuthority(certificate));

            public bool VerifyMonoCertificate<TErrors>(string host, X509Certificate certificate, X509Chain chain, TErrors errors) where TErrors : struct =>
                Accept(certificate, errors.Equals(default(TErrors)));

            private bool Accept(X509Certificate certificate, bool isValid) => (Refusal = _verifier.FindRefusal(certificate, isValid)) == null;
        }
    }
}
