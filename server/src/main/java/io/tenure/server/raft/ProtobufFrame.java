package io.tenure.server.raft;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MapEntry;
import com.google.protobuf.MessageLite;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.Parser;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.List;

/** A frame whose body is one protobuf message. */
record ProtobufFrame(int type, MessageLite content) implements Message {
  static final String UUID_PATTERN = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";

  static <T extends MessageOrBuilder> T decode(
      int type, int expectedType, ByteReader body, Parser<T> parser) {
    if (type != expectedType) {
      throw new MalformedDataException(
          "frame has type %d; expected type %d".formatted(type, expectedType));
    }
    try {
      T message = parser.parseFrom(body.getArray(), body.getOffset(), body.getRemaining());
      checkValue("frame", message);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException(
          "frame of type %d is invalid: %s".formatted(type, e.getMessage()));
    }
  }

  /** Refuses, at any depth, the values whose later use would end the process. */
  private static void checkValue(String fieldName, Object value) {
    switch (value) {
      case List<?> elements -> elements.forEach(element -> checkValue(fieldName, element));
      case EnumValueDescriptor constant
          when constant.getType().findValueByNumber(constant.getNumber()) == null ->
          throw new MalformedDataException(
              "%s is %d, which is unknown".formatted(fieldName, constant.getNumber()));
      case MapEntry<?, ?> _ -> {
        return; // Settings are plain text.
      }
      case RaftProto.Member member -> {
        GroupMember.decode(member);
        return;
      }
      case RaftProto.Replacement replacement -> {
        GroupMember.decodeAddress(replacement.getOldAddress());
        GroupMember.decodeAddress(replacement.getNewAddress());
      }
      case RaftProto.BarrierResult result
          when !result.getDefinition().getClusterId().matches(UUID_PATTERN) ->
          throw new MalformedDataException("the cluster id of a barrier result is not a UUID");
      default -> {}
    }
    if (value instanceof MessageOrBuilder message) {
      message.getAllFields().forEach((field, child) -> checkValue(field.getName(), child));
    }
  }

  @Override
  public int getType() {
    return type;
  }

  @Override
  public void encode(ByteWriter writer) {
    byte[] bytes = content.toByteArray();
    writer.writeRaw(bytes, 0, bytes.length);
  }
}
