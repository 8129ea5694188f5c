using System;
using System.Collections.Generic;
using System.IO;
using System.Runtime.Serialization.Json;
using System.Text;
using Meridian.Protobuf;

#pragma warning disable CA1051 // The fields have the names of the JSON keys.

namespace Meridian.Conformance
{
    /// <summary>A command, a reply or an event. internal/verify/conformance/protocol_test.go defines the fields.</summary>
    public sealed class Line
    {
        public ulong id, account, epoch;
        public string? name, error, address, outcome, request, response;
        public int timeout_ms, code, attempt_count, metadata_bytes, tick_count;
        public uint item_type, call_count;
        public long cpu_microseconds;
        public bool subscribes, accepts_partial_fence;
        public List<ulong>? ids;
        public Dictionary<string, string>? requests;
        public Options? options;

        private static readonly DataContractJsonSerializer Serializer = new(typeof(Line), new DataContractJsonSerializerSettings { UseSimpleDictionaryFormat = true });
        private static readonly Stream Output = Console.OpenStandardOutput();

        public static string Encode(Message message) => Convert.ToBase64String(message.ToByteArray());

        public static T Decode<T>(string? base64) where T : Message, new() => Message.Parse<T>(Convert.FromBase64String(base64));

        public static Line Parse(string text)
        {
            lock (Serializer) return (Line)Serializer.ReadObject(new MemoryStream(Encoding.UTF8.GetBytes(text)));
        }

        public void Write(ulong commandId = 0)
        {
            id = commandId;
            var encoded = new MemoryStream();
            lock (Serializer) Serializer.WriteObject(encoded, this);
            encoded.WriteByte((byte)'\n');
            lock (Output) encoded.WriteTo(Output);
        }

        public sealed class Options
        {
            public string? credentials_path, preferred_address;
            public bool disable_routing;
            public int failover_timeout_ms, request_timeout_ms, max_pending_count, max_attempt_count;
        }
    }
}
