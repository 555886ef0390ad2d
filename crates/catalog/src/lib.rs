//! Tables, snapshots and placement, embedded or on etcd.
