using System;
using System.IO;
using System.Text;

namespace Meridian.Protobuf
{
    /// <summary>Decodes the protobuf wire format. Malformed input causes an <see cref="InvalidDataException"/>.</summary>
    internal sealed class Reader
    {
        private readonly byte[] _buffer;
        private int _position;
        // The end of the innermost message.
        private int _limit;

        public Reader(byte[] buffer, int length) => (_buffer, _limit) = (buffer, length);

        public T ReadFields<T>(T message) where T : Message
        {
            while (_position < _limit) message.ReadField(this, (uint)ReadVarint());
            return message;
        }

        public T ReadMessage<T>(T message) where T : Message
        {
            int outerLimit = _limit;
            _limit = ReadEnd();
            ReadFields(message);
            _limit = outerLimit;
            return message;
        }

        /// <summary>Reads a length, and returns the position after that many bytes.</summary>
        public int ReadEnd() => FindEnd(ReadVarint());

        public bool IsBefore(int end) => _position <= end ? _position < end : throw new InvalidDataException("an element exceeds its packed field");

        public ulong ReadVarint()
        {
            ulong value = 0;
            for (int shift = 0; shift < 64 && _position < _limit; shift += 7)
            {
                byte next = _buffer[_position++];
                value |= (ulong)(next & 0x7F) << shift;
                if (next < 0x80) return value;
            }
            throw new InvalidDataException($"the varint before byte {_position} has no end");
        }

        public long ReadInt64() => (long)ReadVarint();

        public bool ReadBool() => ReadVarint() != 0;

        public ulong ReadFixed64()
        {
            ulong value = 0;
            for (int end = FindEnd(8), shift = 0; _position < end; shift += 8) value |= (ulong)_buffer[_position++] << shift;
            return value;
        }

        public byte[] ReadBytes()
        {
            var value = new byte[ReadEnd() - _position];
            Buffer.BlockCopy(_buffer, _position, value, 0, value.Length);
            _position += value.Length;
            return value;
        }

        public string ReadString() => Encoding.UTF8.GetString(ReadBytes());

        public void SkipField(uint key)
        {
            _position = FindEnd((key & 7) switch
            {
                0 => ReadVarint() & 0,
                1 => 8,
                2 => ReadVarint(),
                5 => 4,
                _ => throw new InvalidDataException($"field {key >> 3} has the wire type {key & 7}"),
            });
        }

        private int FindEnd(ulong length) => length <= (ulong)(_limit - _position)
            ? _position + (int)length
            : throw new InvalidDataException($"a field has {length} bytes, but {_limit - _position} remain");
    }
}
