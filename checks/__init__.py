"""A black-box check of recorded client histories against the promises of Backtrail."""
