namespace Meridian.Protobuf
{
    /// <summary>A protobuf message. An absent message field is null, and unknown fields are dropped.</summary>
    public abstract class Message
    {
        /// <exception cref="System.IO.InvalidDataException"><paramref name="encoded"/> is malformed.</exception>
        public static T Parse<T>(byte[] encoded) where T : Message, new() => new Reader(encoded, encoded.Length).ReadFields(new T());

        public byte[] ToByteArray() => Writer.Encode(this);

        internal abstract void WriteFields(Writer writer);

        internal abstract void ReadField(Reader reader, uint key);
    }

    /// <summary>The member of a oneof that was set last.</summary>
    internal struct Oneof
    {
        private uint _key;
        private object? _value;

        public bool IsSet => _value != null;

        public object? GetValue(uint key) => key == _key ? _value : null;

        public void SetValue(uint key, object? value)
        {
            if (value != null || key == _key) (_key, _value) = (key, value);
        }
    }
}
