package dev.keelson.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.TaskSnapshot;

/** Decodes the messages that a {@link Backfill} passes through the batch scheduler as bytes. */
public final class Backfills {
  private Backfills() {}

  /** {@code content} is {@code Fragment.backfill}, or the planner state of a backfill's step. */
  public static Backfill decodeBackfill(ByteString content) {
    return parseMessage(Backfill.parser(), content);
  }

  public static TaskSnapshot decodeSnapshot(ResultOutput result) {
    return parseMessage(TaskSnapshot.parser(), result.getContent());
  }

  private static <M> M parseMessage(Parser<M> parser, ByteString content) {
    try {
      return NestedMessages.parseMessage(parser, content);
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(ErrorCode.CORRUPT_DATA, "A message of a backfill is invalid", e);
    }
  }
}
