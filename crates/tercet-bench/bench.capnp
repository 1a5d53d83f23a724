@0xd5f1a3c27b9e4481;

interface Bench {
  echo @0 (data :Data) -> (data :Data);
  uploadChunk @1 (offset :UInt64, data :Data) -> (end :UInt64);
  downloadChunk @2 (offset :UInt64, end :UInt64) -> (data :Data);
  assign @3 (target :Bench) -> (resultTimeNs :UInt64);
}
