using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Runtime.Serialization.Json;
using System.Text;
using System.Xml;
using System.Xml.Linq;

namespace Meridian
{
    /// <summary>The content of a credentials file: everything that a caller needs to reach a cluster.</summary>
    public sealed class Credentials
    {
        /// <summary>The host:port of any number of nodes.</summary>
        public List<string> Addresses { get; } = new();

        /// <summary>A node of another cluster, such as a restored copy, is refused.</summary>
        public string ClusterId { get; set; } = "";

        /// <summary>A copy of the cluster that has formed on its own is refused too. If this is empty, the client pins the first that it reaches.</summary>
        public string FormationId { get; set; } = "";

        /// <summary>The cluster's certificate authorities, in PEM form.</summary>
        public string CaCertificate { get; set; } = "";

        public string Token { get; set; } = "";

        public static Credentials Load(string path) => Parse(File.ReadAllText(path));

        /// <exception cref="FormatException"><paramref name="json"/> is not valid JSON.</exception>
        public static Credentials Parse(string json)
        {
            XElement root;
            try
            {
                root = XElement.Load(JsonReaderWriterFactory.CreateJsonReader(Encoding.UTF8.GetBytes(json.TrimStart('\uFEFF')), XmlDictionaryReaderQuotas.Max));
            }
            catch (Exception error) when (error is XmlException or InvalidOperationException)
            {
                // The parser's message may quote the token.
                throw new FormatException("the credentials are not valid JSON");
            }
            // As in the Go SDK, keys may have any letter case.
            IEnumerable<XElement> FindFields(string key) => root.Elements().Where(field => key.Equals(field.Name.LocalName, StringComparison.OrdinalIgnoreCase));
            string GetText(string key) => FindFields(key).LastOrDefault()?.Value ?? "";
            var parsed = new Credentials
            {
                ClusterId = GetText("cluster_id"),
                FormationId = GetText("formation_id"),
                CaCertificate = GetText("ca_certificate"),
                Token = GetText("token"),
            };
            parsed.Addresses.AddRange(FindFields("addresses").Elements().Select(address => address.Value));
            return parsed;
        }
    }
}
