using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Runtime.Serialization;
using System.Runtime.Serialization.Json;
using System.Text;
using System.Text.RegularExpressions;
using System.Xml;
using System.Xml.Linq;

namespace Meridian.Internal
{
    /// <summary>The attributes of a contract: the JSON that the Go SDK writes. None of its strings needs an escape.</summary>
    internal static class TermsFormat
    {
        // Go's zero time, which stands for no bound.
        private const string UnsetTime = "0001-01-01T00:00:00Z";

        private static readonly CultureInfo Invariant = CultureInfo.InvariantCulture;

        // RFC 3339. A DateTime has 7 digits of a fraction.
        private static readonly Regex TimePattern = new(@"^(.{19})(?:\.(\d{1,7})(?<extra>\d{0,2})\d*)?(?:Z|([+-]\d\d:\d\d))$");

        public static byte[] Encode(Exchange terms, ulong issuer) => EncodeTerms(
            "exchange", ("Issuer", issuer), ("Currency", terms.Currency), ("Price", terms.Price), ("Reward", terms.Reward),
            ("Requested", FormatStacks(terms.Requested)), ("ExpireTime", terms.ExpireTime == null ? null : FormatTime(terms.ExpireTime)));

        /// <summary>With <paramref name="keepsDeadline"/>, the terms must have been read, and the stored text of the deadline is kept.</summary>
        public static byte[] Encode(Courier terms, bool keepsDeadline = false) => EncodeTerms(
            "courier", ("Issuer", terms.Issuer), ("Recipient", terms.Recipient), ("Currency", terms.Currency), ("Reward", terms.Reward),
            ("Collateral", terms.Collateral), ("Deadline", keepsDeadline ? Quote(terms.StoredTime.Text!) : FormatTime(terms.Deadline)), ("PackageType", terms.PackageType),
            ("Shipment", terms.Shipment is var (courier, packageId, sealId, sealVersion)
                ? FormatObject(("Courier", courier), ("PackageID", packageId), ("SealID", sealId), ("SealVersion", sealVersion))
                : null));

        public static byte[] Encode(Job terms) =>
            EncodeTerms("job", ("Owner", terms.Owner), ("Outputs", FormatStacks(terms.Outputs) ?? "null"), ("FinishTime", FormatTime(terms.FinishTime)));

        /// <summary>Returns null unless <paramref name="attributes"/> are those of a contract.</summary>
        public static ContractTerms? Decode(byte[] attributes)
        {
            try
            {
                var stored = XElement.Load(JsonReaderWriterFactory.CreateJsonReader(attributes, XmlDictionaryReaderQuotas.Max));
                XElement? terms = FindField(stored, "Terms", "object");
                return terms == null ? null : FindField(stored, "Kind", "string")?.Value switch
                {
                    "exchange" => DecodeExchange(terms),
                    "courier" => DecodeCourier(terms),
                    "job" => new Job { Owner = GetId(terms, "Owner"), Outputs = { GetStacks(terms, "Outputs") }, FinishTime = GetTime(terms, "FinishTime"), StoredTime = GetStoredTime(terms, "FinishTime") },
                    _ => null,
                };
            }
            catch (Exception error) when (error is XmlException or SerializationException or InvalidOperationException or FormatException or OverflowException)
            {
                return null;
            }
        }

        private static byte[] EncodeTerms(string kind, params (string Key, object? Value)[] fields) =>
            Encoding.ASCII.GetBytes(FormatObject(("Kind", Quote(kind)), ("Terms", FormatObject(fields))));

        // Omits the fields whose value is null. A string is JSON already.
        private static string FormatObject(params (string Key, object? Value)[] fields) =>
            "{" + string.Join(",", fields.Where(field => field.Value != null).Select(field => Quote(field.Key) + ":" + Convert.ToString(field.Value, Invariant))) + "}";

        private static string Quote(string text) => "\"" + text + "\"";

        private static string? FormatStacks(List<ItemStack> stacks) => stacks.Count == 0 ? null : "[" + string.Join(",", stacks.Select(stack => FormatObject(
            ("Type", stack.Type), ("Quantity", stack.Quantity), ("Attributes", stack.Attributes?.Length > 0 ? Quote(Convert.ToBase64String(stack.Attributes)) : "null")))) + "]";

        private static string FormatTime(DateTimeOffset? time) => Quote(time?.UtcDateTime.ToString("yyyy-MM-dd'T'HH:mm:ss.FFFFFFF'Z'", Invariant) ?? UnsetTime);

        private static Exchange DecodeExchange(XElement terms) => new()
        {
            Issuer = GetId(terms, "Issuer"),
            Currency = checked((uint)GetId(terms, "Currency")),
            Price = GetAmount(terms, "Price"),
            Reward = GetAmount(terms, "Reward"),
            Requested = { GetStacks(terms, "Requested") },
            ExpireTime = GetTime(terms, "ExpireTime"),
            StoredTime = GetStoredTime(terms, "ExpireTime"),
        };

        private static Courier DecodeCourier(XElement terms) => new()
        {
            Issuer = GetId(terms, "Issuer"),
            Recipient = GetId(terms, "Recipient"),
            Currency = checked((uint)GetId(terms, "Currency")),
            Reward = GetAmount(terms, "Reward"),
            Collateral = GetAmount(terms, "Collateral"),
            Deadline = GetTime(terms, "Deadline"),
            StoredTime = GetStoredTime(terms, "Deadline"),
            PackageType = checked((uint)GetId(terms, "PackageType")),
            Shipment = FindField(terms, "Shipment", "object") is { } shipment
                ? (GetId(shipment, "Courier"), GetId(shipment, "PackageID"), GetId(shipment, "SealID"), GetId(shipment, "SealVersion"))
                : null,
        };

        // Returns null for a field that is missing or null.
        private static XElement? FindField(XElement owner, string key, string expectedType)
        {
            XElement? field = owner.Element(key);
            string type = field?.Attribute("type")?.Value ?? "null";
            return type == "null" ? null : type == expectedType ? field : throw new FormatException($"{key} has type {type}, expected {expectedType}");
        }

        private static ulong GetId(XElement owner, string key) => ulong.Parse(FindField(owner, key, "number")?.Value ?? "0", NumberStyles.Integer, Invariant);

        private static long GetAmount(XElement owner, string key) => long.Parse(FindField(owner, key, "number")?.Value ?? "0", NumberStyles.Integer, Invariant);

        private static IEnumerable<ItemStack> GetStacks(XElement owner, string key) => (FindField(owner, key, "array")?.Elements() ?? XElement.EmptySequence).Select(
            stack => new ItemStack(checked((uint)GetId(stack, "Type")), GetAmount(stack, "Quantity"), Convert.FromBase64String(FindField(stack, "Attributes", "string")?.Value ?? "")));

        private static (string Text, int ExtraNanoseconds) GetStoredTime(XElement owner, string key)
        {
            string text = FindField(owner, key, "string")?.Value ?? UnsetTime;
            return (text, int.Parse(TimePattern.Match(text).Groups["extra"].Value.PadRight(2, '0'), Invariant));
        }

        // A time beyond the range of DateTimeOffset saturates.
        private static DateTimeOffset? GetTime(XElement owner, string key)
        {
            string text = GetStoredTime(owner, key).Text;
            if (text == UnsetTime) return null;
            GroupCollection parts = TimePattern.Match(text).Groups;
            long ticks = DateTime.ParseExact(parts[1].Value + parts[2].Value.PadRight(7, '0'), "yyyy-MM-dd'T'HH:mm:ssfffffff", Invariant).Ticks;
            if (parts[3].Success) ticks -= TimeSpan.Parse(parts[3].Value.TrimStart('+'), Invariant).Ticks;
            return new DateTimeOffset(Math.Max(0, Math.Min(ticks, DateTime.MaxValue.Ticks)), TimeSpan.Zero);
        }
    }
}
