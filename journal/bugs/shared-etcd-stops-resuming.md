# One write by another user of etcd stopped all resuming

A tester of the votes found this. After one write outside the fabric's prefix, no forwarder resumed in an outage of etcd. Newcomers were refused, and a dead host's clients hung.

## Cause

Until a fabric's first claim, a full read took etcd's own revision for the membership's, and a watch only that of the fabric's last write. So equal memberships had different revisions, and the higher passed for news.

## Fix

The first forwarder that follows etcd now begins the numbering that the first claim used to begin. A membership's revision is then a stored number.

We did not number a read by its newest key. A deletion leaves no key, and a successor could not have reached the revision of a predecessor of 0.6.0.

## Cost

One more write in a fabric's life, as after a claim. A write to the membership that follows eight others may need a second try if it collides.

The test is `test_another_user_of_etcd_makes_no_news`.
