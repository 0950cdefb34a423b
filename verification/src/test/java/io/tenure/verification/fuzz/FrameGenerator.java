package io.tenure.verification.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.request.Request;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.Message;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Creates frames of every type in {@link FrameTypes}. It fills their records by reflection, so it
 * also covers a new frame, operation or field. A type without a record gets random bytes.
 */
final class FrameGenerator {
  static final List<Integer> FRAME_TYPES =
      Stream.of(FrameTypes.class.getFields())
          .map(field -> (Integer) readConstant(field))
          .sorted()
          .toList();

  private static final double EXTREME_PROBABILITY = 0.04;
  private static final int MAX_ATTEMPT_COUNT = 1_000;

  /** Leaves room for a frame's other fields. */
  private static final int MAX_FIELD_BYTES = Connection.MAX_FRAME_BYTES - 100;

  /** An encoded frame, whose body need not be valid. */
  @SuppressWarnings("ArrayRecordComponent")
  record Frame(int type, byte[] body) implements Message {
    static Frame encodeMessage(Message message) {
      ByteWriter writer = new ByteWriter();
      message.encode(writer);
      return new Frame(message.getType(), writer.toByteArray());
    }

    @Override
    public int getType() {
      return type;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(body, 0, body.length);
    }
  }

  private final FieldValues values;
  private final Map<Integer, Class<?>> recordsByType = new TreeMap<>();
  private LongSupplier nodeClockMillis = () -> 0;
  private long primaryEpoch;
  private long clientId;
  private long sequence;

  FrameGenerator(FieldValues values) {
    this.values = values;
    new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(
                "io.tenure.protocol",
                "io.tenure.core.replication.message",
                "io.tenure.core.heartbeat",
                "io.tenure.core.fence",
                "io.tenure.core.history",
                "io.tenure.core.standby")
            .stream()
            .filter(type -> type.isRecord() && type.isAssignableTo(Message.class))
            .sorted(Comparator.comparing(JavaClass::getName))
            .map(JavaClass::reflect)
            .forEach(type -> recordsByType.put(createMessage(type).type(), type));
  }

  List<Integer> listTypesWithoutRecord() {
    return FRAME_TYPES.stream().filter(type -> !recordsByType.containsKey(type)).toList();
  }

  /** Addresses the next requests to the primary of {@code partition}, as a new client. */
  void setTarget(int partition, long newPrimaryEpoch, LongSupplier newNodeClockMillis) {
    values.setPartition(partition);
    primaryEpoch = newPrimaryEpoch;
    nodeClockMillis = newNodeClockMillis;
    clientId = values.drawLong();
    sequence = 0;
  }

  Frame createFrame(int type) {
    Class<?> recordClass = recordsByType.get(type);
    return recordClass == null
        ? new Frame(type, values.corruptBytes(values.drawKey().getBytes(UTF_8), Integer.MAX_VALUE))
        : createMessage(recordClass);
  }

  /** Returns a frame that its record can decode, although its fields may be invalid. */
  Frame createDecodableFrame(int type) {
    while (true) {
      Frame frame = createFrame(type);
      try {
        recordsByType
            .get(type)
            .getMethod("decode", ByteReader.class)
            .invoke(null, new ByteReader(frame.body));
        return frame;
      } catch (InvocationTargetException _) {
        // It would close the connection.
      } catch (ReflectiveOperationException exception) {
        throw new LinkageError(exception.getMessage(), exception);
      }
    }
  }

  /** Records refuse some invalid fields themselves, so those must be written as bytes. */
  Frame corruptFrame(Frame frame) {
    return values.drawBoolean(0.1)
        ? new Frame(values.drawInt(256), frame.body)
        : new Frame(frame.type, values.corruptBytes(frame.body, 80));
  }

  private Frame createMessage(Class<?> recordClass) {
    for (int count = 1; ; count++) {
      try {
        return Frame.encodeMessage((Message) createRecord(recordClass));
      } catch (RuntimeException refusal) {
        if (count == MAX_ATTEMPT_COUNT) {
          throw new AssertionError("cannot create a " + recordClass.getName(), refusal);
        }
      }
    }
  }

  private Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(
          Stream.of(components)
              .map(component -> createValue(component.getGenericType(), component.getName()))
              .toArray());
    } catch (InvocationTargetException exception) {
      throw new IllegalArgumentException(exception.getCause());
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(exception.getMessage(), exception);
    }
  }

  private Object createValue(Type genericType, String name) {
    boolean extreme = values.drawBoolean(EXTREME_PROBABILITY);
    if (genericType instanceof ParameterizedType list) {
      List<Object> elements = new ArrayList<>();
      for (int count = values.drawInt(3); count > 0; count--) {
        elements.add(createValue(list.getActualTypeArguments()[0], name));
      }
      return extreme
          ? Stream.generate(() -> elements).limit(130).flatMap(List::stream).toList()
          : elements;
    }
    Class<?> type = (Class<?>) genericType;
    if (type == long.class || type == Long.class) {
      return extreme ? values.drawExtremeNumber() : drawNumber(name);
    } else if (type == int.class || type == Integer.class) {
      return (int) (extreme ? values.drawExtremeNumber() : drawNumber(name));
    } else if (type == boolean.class) {
      return values.drawBoolean(0.4);
    } else if (type == String.class) {
      return extreme ? values.drawExtremeText() : drawText(name);
    } else if (type == byte[].class) {
      return extreme ? drawExtremeBytes() : drawText(name).getBytes(UTF_8);
    } else if (type == UUID.class) {
      return new UUID(0, extreme ? 1 : 0);
    } else if (type == Message.class) {
      return Frame.encodeMessage((Message) createRecord(Request.class));
    } else if (type.isEnum()) {
      return values.drawElement(List.of(type.getEnumConstants()));
    }
    return createStructure(type, name);
  }

  private Object createStructure(Class<?> type, String name) {
    if (type.isSealed()) {
      return createStructure(values.drawElement(listRecords(type).toList()), name);
    }
    if (!type.isRecord()) {
      throw new IllegalArgumentException(type + " is not a record");
    }
    if (name.equals("subscription") && values.drawBoolean(0.2)) {
      return null;
    }
    // Constants such as NONE are what most frames have.
    List<Field> constants =
        Stream.of(type.getFields())
            .filter(field -> Modifier.isStatic(field.getModifiers()) && field.getType() == type)
            .toList();
    return !constants.isEmpty() && values.drawBoolean(0.85)
        ? readConstant(values.drawElement(constants))
        : createRecord(type);
  }

  private static Stream<Class<?>> listRecords(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(FrameGenerator::listRecords)
        : Stream.of(type);
  }

  private long drawNumber(String name) {
    return switch (name) {
      case "partition" -> values.getPartition();
      case "primaryEpoch" -> primaryEpoch;
      case "deadlineMillis" -> nodeClockMillis.getAsLong() + 30_000;
      case "clientId" -> clientId;
      case "sequence" -> values.drawBoolean(0.8) ? ++sequence : sequence;
      case "firstIncompleteSequence" ->
          values.drawBoolean(0.8) ? 1 : Request.MIN_KEYED_SEQUENCE + values.drawInt(2);
      case "attempt" -> 1 + values.drawInt(2);
      case "predecessorSequence", "ttlMillis" -> values.drawBoolean(0.8) ? 0 : sequence;
      case "leaseId" -> values.drawBoolean(0.4) ? 0 : values.drawLeaseId();
      case "token", "version", "claimId" -> values.drawIndex();
      case "periodMillis" -> 1_000;
      case "waitMillis", "limit", "streamId" -> values.drawInt(30);
      case "kindMask" -> values.drawInt(1 << 16);
      case "afterIndex", "index" -> values.drawBoolean(0.7) ? 0 : values.drawIndex();
      case "lastIndex" -> values.drawBoolean(0.7) ? FeedSubscribe.UNBOUNDED : values.drawIndex();
      default -> values.drawInt(3);
    };
  }

  private String drawText(String name) {
    return switch (name) {
      case "prefix", "alternatives" -> values.drawPrefix();
      case "startAfter", "endBefore" -> values.drawBoolean(0.7) ? "" : values.drawKey();
      case "value" -> values.drawElement(List.of("", "1", "text", Long.toString(Long.MAX_VALUE)));
      default -> values.drawKey();
    };
  }

  private byte[] drawExtremeBytes() {
    byte[] text = values.drawExtremeText().getBytes(UTF_8);
    if (values.drawBoolean(0.7)) {
      return text;
    }
    // The suffix is not UTF-8, and a message that escapes it is several times as long.
    int length = values.drawBoolean(0.04) ? MAX_FIELD_BYTES >> values.drawInt(5) : text.length + 1;
    byte[] bytes = Arrays.copyOf(text, length);
    Arrays.fill(bytes, text.length, length, (byte) 0xFF);
    return bytes;
  }

  private static Object readConstant(Field field) {
    try {
      return field.get(null);
    } catch (IllegalAccessException exception) {
      throw new LinkageError(exception.getMessage(), exception);
    }
  }
}
