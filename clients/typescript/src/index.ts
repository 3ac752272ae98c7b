export { Client, type WatchOptions } from "./client.js";
export { QuireError } from "./errors.js";
export type { ListResult, ObjectInfo, Outcome } from "./quire/v1/quire_pb.js";
export { type SearchFilter, SearchOrder, type SearchResponse, type WatchedTransaction } from "./quire/v1/search_pb.js";
export type { Result, TransactionFunction, TransactionOptions } from "./retry.js";
export type { ClientOptions } from "./router.js";
export type { Listing, ListOptions, Snapshot, StoredObject } from "./snapshot.js";
export type { PutOptions, Transaction, TransferOptions } from "./transaction.js";
export type { BodySource, Upload, UploadOptions } from "./upload.js";
