using System;
using System.Text;

namespace Meridian.Protobuf
{
    /// <summary>Encodes the protobuf wire format in one pass.</summary>
    internal sealed class Writer
    {
        private const int MaxVarintBytes = 10, MaxIdleBytes = 256 << 10;

        [ThreadStatic]
        private static Writer? _threadWriter;

        private byte[] _buffer = new byte[256];

        public int Length { get; private set; }

        public static byte[] Encode(Message message)
        {
            Writer writer = _threadWriter ??= new Writer();
            writer.Length = 0;
            message.WriteFields(writer);
            return writer.TakeBytes();
        }

        /// <summary>Returns the output, and leaves the writer empty.</summary>
        public byte[] TakeBytes()
        {
            var bytes = new byte[Length];
            Buffer.BlockCopy(_buffer, 0, bytes, 0, Length);
            Length = 0;
            if (_buffer.Length > MaxIdleBytes) _buffer = new byte[256];
            return bytes;
        }

        public Writer WriteKey(uint key)
        {
            WriteVarint(key);
            return this;
        }

        public void WriteVarint(ulong value)
        {
            ReserveBytes(MaxVarintBytes);
            for (; value >= 0x80; value >>= 7) _buffer[Length++] = (byte)(value | 0x80);
            _buffer[Length++] = (byte)value;
        }

        public void WriteInt64(long value) => WriteVarint((ulong)value);

        public void WriteBool(bool value) => WriteVarint(value ? 1u : 0u);

        public void WriteFixed64(ulong value)
        {
            ReserveBytes(8);
            for (int shift = 0; shift < 64; shift += 8) _buffer[Length++] = (byte)(value >> shift);
        }

        public void WriteString(string value) => WriteBytes(Encoding.UTF8.GetBytes(value));

        public void WriteBytes(byte[] value)
        {
            WriteVarint((ulong)value.Length);
            WriteEncoded(value);
        }

        public void WriteEncoded(byte[] encoded)
        {
            ReserveBytes(encoded.Length);
            Buffer.BlockCopy(encoded, 0, _buffer, Length, encoded.Length);
            Length += encoded.Length;
        }

        public void WriteMessage(Message value)
        {
            int start = BeginLength();
            value.WriteFields(this);
            EndLength(start);
        }

        /// <summary>Leaves one byte for the length of what follows, and returns the argument of <see cref="EndLength"/>.</summary>
        public int BeginLength()
        {
            WriteVarint(0);
            return Length;
        }

        public void EndLength(int start)
        {
            int contentBytes = Length - start, extraBytes = 0;
            for (int rest = contentBytes >> 7; rest > 0; rest >>= 7) extraBytes++;
            ReserveBytes(MaxVarintBytes);
            if (extraBytes > 0) Buffer.BlockCopy(_buffer, start, _buffer, start + extraBytes, contentBytes);
            Length = start - 1;
            WriteVarint((ulong)contentBytes);
            Length += contentBytes;
        }

        private void ReserveBytes(int byteCount)
        {
            if (_buffer.Length - Length < byteCount) Array.Resize(ref _buffer, 2 * Length + byteCount);
        }
    }
}
