//! Tests of the membership requests.
